//! Which columns get a sequence's values by way of stored code: functions, triggers and the defaults of domains.
//!
//! Code is stored as text and may build its statements as it runs, so this goes by the words in it. To
//! take a column for filled when it is not only leaves gaps, since the sequence passes over that column's keys.
//! But those can be all the values that a node has of a small sequence, so there it takes better evidence.

use foldhash::{HashMap, HashSet};

use crate::catalog::{Catalog, Column, Oid, Sequence, Table, UserType};

/// The code that calls `nextval` and names one sequence, itself or in any function that it comes to call.
pub(super) struct CountingCode<'a> {
    catalog: &'a Catalog,
    sequence: &'a Sequence,
    bodies: HashMap<Oid, Words>,
    /// The functions with each name, by its last word.
    functions: HashMap<String, Vec<Oid>>,
    /// The functions that count in the sequence, and those that they call.
    counting: HashSet<Oid>,
}

impl<'a> CountingCode<'a> {
    pub fn of(catalog: &'a Catalog, sequence: &'a Sequence) -> Self {
        let mut code = Self {
            catalog,
            sequence,
            bodies: HashMap::default(),
            functions: HashMap::default(),
            counting: HashSet::default(),
        };
        for function in catalog.functions() {
            let body = Words::of(&function.routine.body);
            code.bodies.insert(function.oid, body);
            if let Some(word) = Words::of(&function.name).0.pop() {
                code.functions.entry(word).or_default().push(function.oid);
            }
        }
        let name = Words::of(&sequence.name);
        let oid = Words::of(&sequence.oid.to_string());
        let mut bodies = code.bodies.values();
        // Most sequences are named by no function, and then none need be followed.
        if bodies.any(|body| body.contains(&name) || body.contains(&oid)) {
            for function in catalog.functions() {
                let body = &code.bodies[&function.oid];
                if code.counts(body) {
                    let called = code.called_by(body);
                    code.counting.insert(function.oid);
                    code.counting.extend(called);
                }
            }
        }
        code
    }

    /// The positions of the integer columns of `table` that such code may fill. `is_small` is said of the sequence.
    pub fn fills(&self, table: &Table, is_small: bool) -> Vec<usize> {
        let triggers = self.counting_triggers(table);
        let into_table = Words::of(&table.name);
        let is_written = self.counting.iter().any(|function| {
            let body = &self.bodies[function];
            body.has_after("into", &into_table) || body.has_after("update", &into_table)
        });
        let mut positions = Vec::new();
        for (position, column) in table.columns.iter().enumerate() {
            if !column.data_type.base().is_integer() {
                continue;
            }
            let default = Words::of(self.default_of(column));
            let is_key = begins_unique_index(table, position);
            let is_free_key = is_key && default.0.is_empty() && column.identity.is_none();
            let is_assigned = triggers.iter().any(|body| body.assigns(column));
            let is_given_values = if is_small {
                (is_assigned && is_key) || (is_free_key && self.writes_count(table, position))
            } else {
                is_assigned || (is_free_key && is_written)
            };
            if is_given_values || self.counts(&default) {
                positions.push(position);
            }
        }
        positions
    }

    /// Whether a function writes this column with an expression that counts, or with a variable that such a one has set.
    fn writes_count(&self, table: &Table, position: usize) -> bool {
        for body in self.counting.iter().map(|function| &self.bodies[function]) {
            let is_counted_variable = |name: &Words| {
                let mut statements = body.0.split(|word| word == ";").map(Words::from);
                statements.any(|statement| statement.sets(name) && self.counts(&statement))
            };
            let mut values = body.values_written(table, position).into_iter();
            if values.any(|value| self.counts(&value) || is_counted_variable(&value)) {
                return true;
            }
        }
        false
    }

    /// The bodies of the functions of the triggers on `table` that count, and of the functions that they call.
    fn counting_triggers(&self, table: &Table) -> Vec<&Words> {
        let mut bodies = Vec::new();
        for trigger in self.catalog.triggers(table.oid) {
            let Some(function) = self.catalog.function(trigger.function) else {
                continue;
            };
            let arguments = trigger.arguments.join(", ");
            let call = Words::of(&format!("{}({arguments})", function.name));
            if self.counts(&call) {
                bodies.extend(self.called_by(&call).iter().map(|it| &self.bodies[it]));
            }
        }
        bodies
    }

    fn default_of<'c>(&'c self, column: &'c Column) -> &'c str {
        match (
            &column.default,
            self.catalog.user_type(column.data_type.oid()),
        ) {
            (Some(default), _) => default,
            (None, Some(UserType::Domain(domain))) => {
                domain.default.as_ref().map_or("", |default| &default.sql)
            }
            (None, _) => "",
        }
    }

    /// One function may name the sequence, and pass it to another that calls `nextval`.
    fn counts(&self, code: &Words) -> bool {
        let called = self.called_by(code);
        let mut reached = Vec::from_iter(called.iter().map(|function| &self.bodies[function]));
        reached.push(code);
        let has = |text: &str| {
            let words = Words::of(text);
            reached.iter().any(|it| it.contains(&words))
        };
        has("nextval") && (has(&self.sequence.name) || has(&self.sequence.oid.to_string()))
    }

    /// The functions that `code` calls, at any depth.
    fn called_by(&self, code: &Words) -> HashSet<Oid> {
        let (mut called, mut unread) = (HashSet::default(), vec![code]);
        while let Some(Words(words)) = unread.pop() {
            for pair in words.windows(2).filter(|pair| pair[1] == "(") {
                for function in self.functions.get(&pair[0]).into_iter().flatten() {
                    if called.insert(*function) {
                        unread.push(&self.bodies[function]);
                    }
                }
            }
        }
        called
    }
}

fn begins_unique_index(table: &Table, position: usize) -> bool {
    let mut unique = table.indexes.iter().filter(|index| index.unique);
    unique.any(|index| index.keys.first().and_then(|key| key.position()) == Some(position))
}

/// A text's words in lower case, and each of its other signs, without spaces and double quotes.
struct Words(Vec<String>);

impl From<&[String]> for Words {
    fn from(words: &[String]) -> Self {
        Self(words.to_vec())
    }
}

/// The items of the list that `words` begin with, and what follows its closing bracket or its statement.
fn split_list(words: &[String]) -> (Vec<Words>, &[String]) {
    let (mut items, mut start, mut depth) = (Vec::new(), 0, 0);
    for (at, word) in words.iter().enumerate() {
        match word.as_str() {
            "(" | "[" => depth += 1,
            ")" | "]" if depth > 0 => depth -= 1,
            "," if depth == 0 => {
                items.push(words[start..at].into());
                start = at + 1;
            }
            ")" | ";" | "from" | "where" if depth == 0 => {
                items.push(words[start..at].into());
                return (items, &words[at + 1..]);
            }
            _ => {}
        }
    }
    items.push(words[start..].into());
    (items, &[])
}

impl Words {
    fn of(text: &str) -> Self {
        let is_letter = |sign: char| sign.is_alphanumeric() || sign == '_';
        let (mut words, mut is_in_word) = (Vec::<String>::new(), false);
        for sign in text.to_lowercase().chars() {
            match words.last_mut() {
                Some(word) if is_in_word && is_letter(sign) => word.push(sign),
                _ if sign.is_whitespace() || sign == '"' => {}
                _ => words.push(sign.into()),
            }
            is_in_word = is_letter(sign);
        }
        Self(words)
    }

    /// What comes before and after each occurrence of `phrase`.
    fn around<'w>(
        &'w self,
        phrase: &'w Self,
    ) -> impl Iterator<Item = (&'w [String], &'w [String])> {
        let splits = (0..self.0.len()).map(|at| self.0.split_at(at));
        splits.filter_map(|(before, rest)| Some((before, rest.strip_prefix(&phrase.0[..])?)))
    }

    fn contains(&self, phrase: &Self) -> bool {
        self.around(phrase).next().is_some()
    }

    /// Whether `name` follows `keyword`, with or without its schema.
    fn has_after(&self, keyword: &str, name: &Self) -> bool {
        !self.following(keyword, name).is_empty()
    }

    /// What comes after each such occurrence.
    fn following<'w>(&'w self, keyword: &str, name: &'w Self) -> Vec<&'w [String]> {
        let found = self.around(name).filter(|(before, _)| match before {
            [.., word, _, dot] if dot == "." => word == keyword,
            [.., word] => word == keyword,
            [] => false,
        });
        found.map(|(_, after)| after).collect()
    }

    /// The expressions that its `INSERT`s and `UPDATE`s give to one column of `table`.
    fn values_written(&self, table: &Table, position: usize) -> Vec<Self> {
        let (name, column) = (
            Self::of(&table.name),
            Self::of(&table.columns[position].name),
        );
        let mut values = Vec::new();
        for mut rest in self.following("into", &name) {
            let mut place = Some(position);
            if rest.first().is_some_and(|word| word == "(") {
                let (columns, after) = split_list(&rest[1..]);
                place = columns.iter().position(|it| it.0 == column.0);
                rest = after;
            }
            let row = match rest {
                [values, _, row @ ..] if values == "values" => row,
                [select, row @ ..] if select == "select" => row,
                _ => continue,
            };
            values.extend(place.and_then(|place| split_list(row).0.into_iter().nth(place)));
        }
        for rest in self.following("update", &name) {
            let Some(set) = rest.iter().position(|word| word == "set") else {
                continue;
            };
            for assignment in split_list(&rest[set + 1..]).0 {
                if let Some([_equals, value @ ..]) = assignment.0.strip_prefix(&column.0[..]) {
                    values.push(value.into());
                }
            }
        }
        values
    }

    /// Whether this statement is `variable := ...`, its declaration with a value, or has `INTO variable`.
    fn sets(&self, variable: &Self) -> bool {
        let is_assignment =
            |after: &[String]| after.iter().take(2).any(|it| it == ":" || it == "=");
        self.around(variable).any(|(before, after)| {
            match before.last().map_or("begin", String::as_str) {
                "into" | "strict" => true,
                "begin" | "declare" | "then" | "else" | "loop" => is_assignment(after),
                _ => false,
            }
        })
    }

    /// Whether it has `NEW.column :=`, `INTO NEW.column`, or a `NEW.column =` that is no comparison.
    fn assigns(&self, column: &Column) -> bool {
        const BEFORE_CONDITIONS: [&str; 8] =
            ["if", "elsif", "when", "where", "and", "or", "not", "("];
        let field = Self::of(&format!("new.{}", column.name));
        self.around(&field).any(|(before, after)| {
            let previous = before.last().map_or("", String::as_str);
            match after {
                [colon, equals, ..] if colon == ":" && equals == "=" => true,
                [equals, ..] if equals == "=" => !BEFORE_CONDITIONS.contains(&previous),
                _ => previous == "into" || previous == "strict",
            }
        })
    }
}

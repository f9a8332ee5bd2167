//! Functions, sequences, extensions and types that stay although they were dropped.
//!
//! One depot drops a sequence that nothing uses, while another puts it into a default. If the drop won, the
//! table would take no more rows. So a drop records the texts that seem to mention its object, which the
//! dropper has found not to use it, and the object is *kept* while any other default or check mentions it.
//! So is what the body of a kept function names, and what a column, a view or a signature holds by its OID.

use super::stored::{self, Cells};
use super::*;

/// A default, a check, an index's expression, a trigger's condition or the body of a kept function.
struct Text<'a> {
    owner: Oid,
    sql: &'a str,
    /// The objects that it names by their OIDs. A definition's types and dependencies count as an empty text that has only these.
    oids: Vec<Oid>,
    /// A body finds what it uses by name, when it runs.
    is_body: bool,
}

impl<'a> Text<'a> {
    fn body(function: &'a Function) -> Self {
        Self {
            owner: function.oid,
            sql: &function.routine.body,
            oids: function.routine.depends_on().to_vec(),
            is_body: true,
        }
    }

    fn hash(&self) -> u128 {
        identity::stable_hash(&(self.owner, self.sql))
    }

    /// Whether it has `name` as a word, with `next` after it but for quotes and spaces.
    fn has_word(&self, name: &str, next: char) -> bool {
        let mut sql = self.sql.to_lowercase();
        // Only a body can run the text of a string.
        if !self.is_body {
            sql = without_strings(&sql);
        }
        sql.match_indices(&name.to_lowercase()).any(|(at, found)| {
            let after = sql[at + found.len()..].trim_start_matches('"').trim_start();
            !sql[..at].ends_with(|it: char| it.is_alphanumeric() || it == '_')
                && after.starts_with(next)
        })
    }

    /// `functions` are those of an extension.
    fn mentions(&self, definition: &Definition, functions: &[String]) -> bool {
        let is_named = match definition {
            Definition::Extension(_) => functions.iter().any(|name| self.has_word(name, '(')),
            Definition::Function(it) => self.is_body && self.has_word(&it.name, '('),
            Definition::Sequence(it) => self.is_body && self.has_word(&it.name, '\''),
            _ => false,
        };
        is_named || self.oids.contains(&definition.oid())
    }
}

/// Printed SQL with every string emptied.
fn without_strings(sql: &str) -> String {
    let (mut rest, mut open_quote) = (String::new(), None);
    for character in sql.chars() {
        match open_quote {
            Some(quote) if character == quote => open_quote = None,
            Some('\'') => continue,
            None if matches!(character, '\'' | '"') => open_quote = Some(character),
            _ => {}
        }
        rest.push(character);
    }
    rest
}

/// The types that a definition has values of, and what its query or its bound body depends on.
fn held_by_oid(definition: &Definition) -> Vec<Oid> {
    let (mut types, mut oids) = (Vec::new(), Vec::new());
    match definition {
        Definition::Column(column) => types.push(&column.data_type),
        Definition::Domain(domain) => types.push(&domain.base),
        Definition::Composite(composite) => types.extend(composite.fields.iter().map(|it| &it.1)),
        Definition::Function(Function { routine, .. }) => {
            types.extend(routine.parameters.iter().map(|it| &it.data_type));
            types.push(&routine.returns);
            oids.extend(routine.depends_on());
        }
        Definition::View(view) => oids.extend(&view.query.depends_on),
        Definition::Policy(policy) => oids.extend(policy.depends_on()),
        Definition::Table(table) => {
            let views = table.materialized.iter();
            oids.extend(views.flat_map(|it| &it.query.depends_on));
        }
        _ => {}
    }
    for data_type in types {
        let element = data_type.element().filter(|_| data_type.is_array());
        let data_type = element.as_ref().unwrap_or(data_type);
        oids.extend(data_type.definition().map(|_| data_type.oid()));
    }
    oids
}

/// An object that can be kept.
struct Dropped<'a> {
    definition: &'a Definition,
    created_at: u64,
    /// The hashes of the texts that its dropper knew.
    known: Vec<u128>,
    /// Whether its drop recorded none, as up to 0.2.0. Nor do texts of that time say which function they call.
    is_unrecorded: bool,
    /// For an extension, the names of its functions.
    functions: Vec<String>,
}

/// Whether a name that means one of these would also mean the other.
fn is_namesake(one: &Definition, other: &Definition) -> bool {
    match (one, other) {
        (Definition::Function(one), Definition::Function(other)) => {
            (one.schema, &one.name) == (other.schema, &other.name)
                && one.routine.has_inputs_of(&other.routine)
        }
        (Definition::Sequence(one), Definition::Sequence(other)) => {
            (one.schema, &one.name) == (other.schema, &other.name)
        }
        (Definition::Extension(one), Definition::Extension(other)) => one.name == other.name,
        _ => false,
    }
}

impl Catalog {
    /// The defaults and checks of the tables, domains and functions that are not dropped, the indexes' expressions and the triggers' conditions.
    fn defaults_and_checks(&self) -> Vec<Text<'_>> {
        let parts = self.objects.roots().flat_map(|root| {
            let parts = self.objects.parts(root.oid());
            parts.filter_map(|part| part.live())
        });
        let definitions = self.objects.roots().chain(parts);
        definitions.flat_map(|it| self.expressions_of(it)).collect()
    }

    fn expressions_of<'a>(&self, definition: &'a Definition) -> Vec<Text<'a>> {
        let mut texts = Vec::new();
        let mut sql = Vec::new();
        match definition {
            Definition::Column(column) => {
                sql.extend(column.default.iter().map(|it| (38, it)));
                sql.extend(column.generated.iter().map(|it| (40, &it.sql)));
            }
            Definition::Constraint(Constraint {
                kind: ConstraintKind::Check(check),
                ..
            }) => sql.push((34, &check.sql)),
            Definition::Domain(domain) => {
                sql.extend(domain.default.iter().map(|it| (36, &it.sql)));
                sql.extend(domain.checks.iter().map(|it| (37, &it.condition.sql)));
            }
            Definition::Index(index) => {
                for key in &index.keys {
                    if let KeySource::Expression(expression, _) = &key.source {
                        sql.push((34, &expression.sql));
                    }
                }
                sql.extend(index.predicate.iter().map(|it| (34, &it.sql)));
            }
            Definition::Function(function) => {
                let parameters = function.routine.parameters.iter();
                sql.extend(parameters.filter_map(|it| Some((34, it.default.as_ref()?))));
            }
            Definition::Trigger(trigger) => {
                sql.extend(trigger.condition.iter().map(|it| (35, it)));
            }
            _ => {}
        }
        let oid = definition.oid();
        let held = held_by_oid(definition);
        if !held.is_empty() {
            texts.push(Text {
                owner: oid,
                sql: "",
                oids: held,
                is_body: false,
            });
        }
        for (cell, sql) in sql {
            let mut oids = self.mentioned_in(oid, siding_store::ColumnId(cell), sql);
            // A sequence is stored as a string with its OID.
            let takes_sequences = ["nextval", "currval", "setval", "regclass"];
            if takes_sequences.iter().any(|word| sql.contains(word)) {
                oids.extend(sql.split('\'').filter_map(|it| it.parse::<Oid>().ok()));
            }
            texts.push(Text {
                owner: oid,
                sql,
                oids,
                is_body: false,
            });
        }
        texts
    }

    /// What a kept object uses in its turn. For a function that includes its body.
    fn texts_of_kept<'a>(&self, definition: &'a Definition) -> Vec<Text<'a>> {
        let mut texts = self.expressions_of(definition);
        if let Definition::Function(function) = definition {
            texts.push(Text::body(function));
        }
        texts
    }

    /// The cells by which the drop of a function, a sequence, a type or an extension with these `functions` says what it knew.
    pub(crate) fn record_of_drop(&self, definition: &Definition, functions: &[&str]) -> Cells {
        let functions = Vec::from_iter(functions.iter().map(|it| (*it).to_owned()));
        let mut texts = self.defaults_and_checks();
        let is_kept = |it: &&Arc<Function>| self.objects.live(it.oid).is_none();
        let kept = self.functions().filter(is_kept);
        let kept = kept.filter_map(|it| self.objects.any(it.oid));
        texts.extend(kept.flat_map(|it| self.texts_of_kept(it)));
        texts.retain(|text| text.mentions(definition, &functions));
        // What holds it by its OID is about to be dropped too, and needs it again if that is kept.
        texts.retain(|text| !text.sql.is_empty() || self.definition(text.owner).is_none());
        let known = Vec::from_iter(texts.iter().map(Text::hash));
        let mut cells = Cells::from([(stored::DROPPED, stored::to_bytes(&known))]);
        if !functions.is_empty() {
            cells.insert(stored::FUNCTIONS, stored::to_bytes(&functions));
        }
        cells
    }

    /// Whether this function has been dropped, and not replaced since.
    pub fn is_dropped_function(&self, oid: Oid) -> bool {
        self.objects.get(oid).is_some_and(|object| {
            object.is_dropped() && stored::field(&object.cells, stored::REVIVED) != Some(true)
        })
    }

    /// The dropped objects that stay. Among them are the functions that were replaced while they were kept.
    pub(super) fn kept_objects<'a>(&self, objects: &'a Objects) -> Vec<&'a Definition> {
        let (mut dropped, mut kept) = dropped_and_revived(objects);
        if dropped.is_empty() {
            return kept;
        }
        let goes_by_name =
            |it: &&Dropped| it.is_unrecorded || matches!(it.definition, Definition::Extension(_));
        let by_name = dropped.values().filter(goes_by_name);
        let by_name = Vec::from_iter(by_name.map(|it| it.definition.oid()));

        let mut texts = self.defaults_and_checks();
        texts.extend(kept.iter().flat_map(|it| self.texts_of_kept(it)));
        while let Some(text) = texts.pop() {
            let mut candidates: Vec<&Dropped> = if text.is_body {
                dropped.values().collect()
            } else {
                let oids = text.oids.iter().chain(&by_name);
                oids.filter_map(|oid| dropped.get(oid)).collect()
            };
            candidates.retain(|it| {
                let is_mentioned = match it.is_unrecorded {
                    true => text.has_word(it.definition.heading().name, '('),
                    false => text.mentions(it.definition, &it.functions),
                };
                is_mentioned && !it.known.contains(&text.hash())
            });
            // Of several that have had one name, the name means the last.
            candidates.sort_by_key(|it| std::cmp::Reverse(it.created_at));
            for definition in Vec::from_iter(candidates.iter().map(|it| it.definition)) {
                let mut present = objects.roots().chain(kept.iter().copied());
                let is_meant = text.oids.contains(&definition.oid())
                    || !present.any(|other| is_namesake(definition, other));
                if is_meant && dropped.remove(&definition.oid()).is_some() {
                    kept.push(definition);
                    texts.extend(self.texts_of_kept(definition));
                }
            }
        }
        kept.sort_by_key(|definition| definition.oid());
        kept
    }
}

/// The check after a fork records nothing either, but it says that the function has not been revived.
fn was_dropped_in_format_4(cells: &Cells) -> bool {
    let has = |cell| cells.contains_key(&cell);
    has(stored::DROPPED) && has(stored::OF_FORMAT_4) && !has(stored::REVIVED)
}

/// Whether it is a function, and no other has its name that a call could mean.
fn is_last_of_its_name(objects: &Objects, definition: &Definition) -> bool {
    let Definition::Function(dropped) = definition else {
        return false;
    };
    let mut live = objects.roots();
    siding_values::builtins().named(&dropped.name).is_empty()
        && !live.any(|it| matches!(it, Definition::Function(other) if other.name == dropped.name))
}

/// The dropped objects that can be kept, and the functions that were replaced while they were.
fn dropped_and_revived(objects: &Objects) -> (BTreeMap<Oid, Dropped<'_>>, Vec<&Definition>) {
    let (mut dropped, mut revived) = (BTreeMap::new(), Vec::new());
    for definition in objects.all() {
        if let Definition::Function(_)
        | Definition::Sequence(_)
        | Definition::Extension(_)
        | Definition::Enum(_)
        | Definition::Domain(_)
        | Definition::Composite(_) = definition
            && let Some(object) = objects.get(definition.oid())
            && let recorded = stored::field(&object.cells, stored::DROPPED)
            && let is_revived = stored::field(&object.cells, stored::REVIVED) == Some(true)
            && (recorded.is_some()
                || ((is_revived || was_dropped_in_format_4(&object.cells))
                    && is_last_of_its_name(objects, definition)))
        {
            if is_revived {
                revived.push(definition);
                continue;
            }
            let mut functions: Vec<String> =
                stored::field(&object.cells, stored::FUNCTIONS).unwrap_or_default();
            // A call of such a name means the user's own function.
            functions.retain(|name| {
                let mut live = objects.roots();
                !live.any(|it| matches!(it, Definition::Function(own) if own.name == *name))
            });
            let entry = Dropped {
                definition,
                created_at: object.created_at(),
                is_unrecorded: recorded.is_none(),
                known: recorded.unwrap_or_default(),
                functions,
            };
            dropped.insert(definition.oid(), entry);
        }
    }
    (dropped, revived)
}

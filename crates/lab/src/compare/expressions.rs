//! Random expressions, from templates in which `{i}`, `{t}` and so on stand for further expressions of one kind.
//!
//! Values that are equal always look the same: numerics have two decimals, and floats are small multiples of a quarter.
//! Otherwise it would be open which of them DISTINCT, GROUP BY or MIN shows.

use super::generator::Generator;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Integer,
    Big,
    Numeric,
    Float,
    Text,
    Boolean,
    Date,
    Array,
}

impl Kind {
    pub const ALL: [Self; 8] = [
        Self::Integer,
        Self::Big,
        Self::Numeric,
        Self::Float,
        Self::Text,
        Self::Boolean,
        Self::Date,
        Self::Array,
    ];

    pub fn sql(self) -> &'static str {
        [
            "int",
            "bigint",
            "numeric(14, 2)",
            "float8",
            "text",
            "bool",
            "date",
            "int[]",
        ][self as usize]
    }

    fn of_letter(letter: &str) -> Option<Self> {
        ["i", "l", "n", "f", "t", "b", "d", "a"]
            .iter()
            .position(|known| *known == letter)
            .map(|index| Self::ALL[index])
    }

    fn templates(self) -> &'static [&'static str] {
        match self {
            Self::Integer => &[
                "({i} + {i})",
                "({i} - {i})",
                "({i} % 5 * {i})",
                "({i} / nullif({i}, 0))",
                "({i} % 3)",
                "(- {i})",
                "abs({i})",
                "length({t})",
                "({b})::int",
                "({d} - {d})",
                "cardinality({a})",
                "({a})[{i} % 3]",
                "({n})::int",
                "strpos({t}, {t})",
            ],
            Self::Big => &["({l} + {i})", "({i})::bigint", "({l} % 7)", "({i} - {l})"],
            Self::Numeric => &[
                "({n} + {n})",
                "({n} - {i})",
                "round({n} * {n} / 7, 2)",
                "({l})::numeric(14, 2)",
                "abs({n})",
            ],
            Self::Float => &[
                "({f} + {f})",
                "({f} - {i})",
                "({i} / 4::float8)",
                "abs({f})",
            ],
            Self::Text => &[
                "({t} || {t})",
                "upper({t})",
                "substr({t}, {i} % 3, 2)",
                "({i})::text",
                "concat({t}, {n}, {b})",
                "left({t}, 1)",
                "replace({t}, 'a', {t})",
                "to_char({d}, 'MM-DD')",
                "array_to_string({a}, '-')",
                "ROW({i}, {t})::text",
                "({t})::varchar(2)",
            ],
            Self::Boolean => &[
                "({x} {compare} {x})",
                "({x} {compare} {x})",
                "({i} = {i})",
                "({i} {compare} {l})",
                "({i} {compare} {n})",
                "({f} {compare} {i})",
                "({b} AND {b})",
                "({b} OR {b})",
                "(NOT {b})",
                "({x} IS {not}NULL)",
                "({b} IS {not}TRUE)",
                "({x} IS {not}DISTINCT FROM {x})",
                "({x} {not}BETWEEN {x} AND {x})",
                "({x} {not}IN ({x}, {x}, {x}))",
                "({i} {compare} {any} ({a}))",
                "({t} {not}LIKE {pattern})",
                "(({i}, {x}) {compare} ({i}, {x}))",
                "(({i}, {t}) {not}IN (({i}, {t}), ({i}, {t})))",
                "({a} && {a})",
                "({t} ~ '^[ab]+$')",
                "(ROW({i}, {x}) IS {not}NULL)",
                "({d} {compare} {d} + interval '36 hours')",
            ],
            Self::Date => &["({d} + {i} % 40)", "date_trunc('month', {d})::date"],
            Self::Array => &[
                "ARRAY[{i}, {i}]",
                "({a} || {i})",
                "({a})[1:2]",
                "array_remove({a}, {i})",
            ],
        }
    }

    fn aggregates(self) -> &'static [&'static str] {
        match self {
            Self::Integer => &[
                "min({i}){filter}",
                "max({i}){filter}",
                "(count(*){filter})::int",
                "(sum({i}){filter})::int",
                "bit_or({i}){filter}",
            ],
            Self::Big => &[
                "count(*){filter}",
                "count({x}){filter}",
                "sum({i}){filter}",
                "max({l}){filter}",
            ],
            Self::Numeric => &[
                "sum({n}){filter}",
                "round(avg({i}){filter}, 2)",
                "round(avg({n}){filter}, 2)",
                "min({n}){filter}",
            ],
            Self::Float => &["sum({f}){filter}", "max({f}){filter}"],
            Self::Text => &["min({t}){filter}", "max({t}){filter}"],
            Self::Boolean => &[
                "bool_and({b}){filter}",
                "bool_or({b}){filter}",
                "(count(*){filter} {compare} 2)",
            ],
            Self::Date => &["min({d}){filter}", "max({d}){filter}"],
            Self::Array => &["max({a}){filter}"],
        }
    }
}

/// Templates for any kind, which `{k}` stands for.
const GENERAL: [&str; 7] = [
    "CASE WHEN {b} THEN {k} ELSE {k} END",
    "CASE WHEN {b} THEN {k} WHEN {b} THEN {k} END",
    "CASE {x} WHEN {x} THEN {k} ELSE {k} END",
    "coalesce({k}, {k})",
    "nullif({k}, {k})",
    "greatest({k}, {k})",
    "least({k}, {k})",
];

/// Something that an expression can use as it is.
#[derive(Clone)]
pub struct Column {
    pub sql: String,
    pub kind: Kind,
}

/// What an expression may use.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub columns: &'a [Column],
    /// The columns of enclosing queries.
    pub outer: &'a [Column],
    /// How deeply subqueries may still nest.
    pub depth: usize,
}

impl Scope<'_> {
    /// What a subquery sees. An expression that is a group's key is not in sight as a whole.
    pub fn for_subquery(&self) -> Vec<Column> {
        let is_plain = |column: &&Column| {
            column
                .sql
                .chars()
                .all(|it| it.is_ascii_alphanumeric() || it == '.')
        };
        self.columns
            .iter()
            .filter(is_plain)
            .chain(self.outer)
            .cloned()
            .collect()
    }
}

impl Generator {
    /// A value without its type, as it is stored.
    pub fn value(&mut self, kind: Kind) -> String {
        let small = self.below(14) as i64 - 2;
        match kind {
            Kind::Integer | Kind::Big => small.to_string(),
            Kind::Numeric | Kind::Float => format!("{:.2}", small as f64 / self.pick(&[1.0, 4.0])),
            Kind::Text => format!(
                "'{}'",
                self.pick(&["", "a", "b", "ab", "abc", "B", "ba", "a b", "é", "z"])
            ),
            Kind::Boolean => (small > 4).to_string(),
            Kind::Date => format!("'2024-0{}-2{}'", 1 + self.below(2), self.below(6)),
            Kind::Array => format!(
                "'{{{}}}'",
                self.several(0, 3, |it| it.below(4).to_string()).join(",")
            ),
        }
    }

    pub fn literal(&mut self, kind: Kind) -> String {
        let value = if self.chance(4) {
            "NULL".to_owned()
        } else {
            self.value(kind)
        };
        if self.chance(50)
            && let Some(parameters) = &mut self.parameters
        {
            parameters.push(value);
            return format!("${}::{}", parameters.len(), kind.sql());
        }
        format!("({value})::{}", kind.sql())
    }

    pub fn column(&mut self, columns: &[Column], kind: Kind) -> Option<String> {
        let fitting: Vec<&Column> = columns
            .iter()
            .filter(|column| column.kind == kind)
            .collect();
        (!fitting.is_empty()).then(|| self.pick(&fitting).sql.clone())
    }

    /// An expression with up to `size` levels of operators.
    pub fn expression(&mut self, scope: Scope, kind: Kind, size: usize) -> String {
        if scope.depth > 0 && self.chance(if kind == Kind::Boolean { 20 } else { 5 }) {
            return self.subquery(scope, kind);
        }
        if size == 0 || (kind != Kind::Boolean && self.chance(55)) {
            let columns = if self.chance(15) && !scope.outer.is_empty() {
                scope.outer
            } else {
                scope.columns
            };
            let column = if self.chance(75) {
                self.column(columns, kind)
            } else {
                None
            };
            return column.unwrap_or_else(|| self.literal(kind));
        }
        let template = if self.chance(15) {
            self.pick(&GENERAL)
        } else {
            self.pick(kind.templates())
        };
        self.fill(template, scope, kind, size - 1)
    }

    pub fn condition(&mut self, scope: Scope) -> String {
        let size = 1 + self.below(2);
        self.expression(scope, Kind::Boolean, size)
    }

    /// An aggregate over `input`, with `over` after it. It sees no outer column, lest it belong to the outer query.
    pub fn aggregate(&mut self, input: &[Column], kind: Kind, over: &str) -> String {
        let scope = Scope {
            columns: input,
            outer: &[],
            depth: 0,
        };
        let collecting = match kind {
            Kind::Big => "count(DISTINCT {x}){filter}",
            Kind::Array => "array_agg({distinct}{own} ORDER BY {own}{direction}){filter}",
            Kind::Text => "string_agg({distinct}{own}, ',' ORDER BY {own}{direction}){filter}",
            Kind::Integer => "percentile_disc(0.5) WITHIN GROUP (ORDER BY {i}{direction})",
            _ => "",
        };
        if over.is_empty() && !collecting.is_empty() && self.chance(35) {
            let own = self.expression(
                scope,
                if kind == Kind::Text {
                    kind
                } else {
                    Kind::Integer
                },
                1,
            );
            return self.fill(collecting, scope, kind, 1).replace("{own}", &own);
        }
        let template = self
            .pick(kind.aggregates())
            .replace("{filter}", "{filter}{over}");
        self.fill(&template, scope, kind, 1).replace("{over}", over)
    }

    /// Fills a template's places. All of its `{x}` are of one kind, and places that are not known stay as they are.
    pub fn fill(&mut self, template: &str, scope: Scope, own: Kind, size: usize) -> String {
        let (shared, mut parts) = (self.kind(), template.split('{'));
        let mut sql = parts.next().unwrap_or_default().to_owned();
        for (place, rest) in parts.filter_map(|part| part.split_once('}')) {
            sql += &match place {
                "k" => self.expression(scope, own, size),
                "x" => self.expression(scope, shared, size),
                "compare" => self
                    .pick(&["=", "=", "<>", "<", "<=", ">", ">="])
                    .to_owned(),
                "not" => self.pick(&["", "", "NOT "]).to_owned(),
                "any" => self.pick(&["ANY", "ANY", "ALL"]).to_owned(),
                "distinct" => self.pick(&["", "DISTINCT "]).to_owned(),
                "pattern" => self
                    .pick(&["'a%'", "'ab%'", "'%b'", "'_'", "'b'", "'a_c'"])
                    .to_owned(),
                "direction" => self.direction().to_owned(),
                "filter" => self.maybe(20, |it| format!(" FILTER (WHERE {})", it.condition(scope))),
                _ => Kind::of_letter(place).map_or_else(
                    || format!("{{{place}}}"),
                    |kind| self.expression(scope, kind, size),
                ),
            };
            sql += rest;
        }
        sql
    }

    pub fn direction(&mut self) -> &'static str {
        self.pick(&[
            "",
            "",
            "",
            " DESC",
            " DESC",
            " NULLS FIRST",
            " DESC NULLS LAST",
        ])
    }

    fn subquery(&mut self, scope: Scope, kind: Kind) -> String {
        let (outer, depth) = (scope.for_subquery(), scope.depth - 1);
        let flat = Scope { depth: 0, ..scope };
        let (other, operand) = (self.kind(), self.below(10));
        let (template, kinds) = match kind {
            Kind::Boolean if operand < 4 => ("{not}EXISTS ({query})", vec![other]),
            Kind::Boolean if operand < 7 => ("({k} {not}IN ({query}))", vec![other]),
            Kind::Boolean if operand < 8 => {
                ("(({k}, {i}) {not}IN ({query}))", vec![other, Kind::Integer])
            }
            Kind::Boolean if operand < 9 => ("({k} {compare} {any} ({query}))", vec![other]),
            Kind::Array if operand < 5 => (
                "ARRAY(SELECT c1 FROM ({query}) s ORDER BY 1 LIMIT 5)",
                vec![Kind::Integer],
            ),
            _ if operand < 6 => return format!("({})", self.single_row(&outer, &[kind], depth)),
            _ => (
                "(SELECT c1 FROM ({query}) s ORDER BY 1{direction} LIMIT 1)",
                vec![kind],
            ),
        };
        let query = self.query(&outer, &kinds, depth);
        self.fill(template, flat, other, 1)
            .replace("{query}", &query)
    }
}

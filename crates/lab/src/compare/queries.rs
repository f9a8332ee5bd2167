//! Random queries. Each is asked for columns of given kinds, which it calls `c1`, `c2` and so on.

use super::expressions::{Column, Kind, Scope};
use super::generator::Generator;
use super::tables::{NAMES, columns_of};

/// A FROM clause, or a part of one.
pub struct Source {
    pub sql: String,
    pub columns: Vec<Column>,
    /// Columns that tell apart any two of its rows that differ.
    identity: Vec<String>,
}

/// Columns `c1`, `c2` and so on, each after `prefix`.
pub fn numbered(prefix: &str, kinds: &[Kind]) -> Vec<Column> {
    (1..)
        .zip(kinds)
        .map(|(number, kind)| Column {
            sql: format!("{prefix}c{number}"),
            kind: *kind,
        })
        .collect()
}

fn select_list(expressions: Vec<String>) -> String {
    (1..)
        .zip(expressions)
        .map(|(number, sql)| format!("{sql} AS c{number}"))
        .collect::<Vec<_>>()
        .join(", ")
}

impl Source {
    fn derived(sql: String, alias: &str, kinds: &[Kind]) -> Self {
        let columns = numbered(&format!("{alias}."), kinds);
        Self {
            sql,
            identity: columns.iter().map(|column| column.sql.clone()).collect(),
            columns,
        }
    }
}

impl Generator {
    pub fn query(&mut self, outer: &[Column], kinds: &[Kind], depth: usize) -> String {
        self.ordered_query(outer, kinds, depth).0
    }

    /// A query, and whether the order of its rows is fixed.
    pub fn ordered_query(
        &mut self,
        outer: &[Column],
        kinds: &[Kind],
        depth: usize,
    ) -> (String, bool) {
        let named = self.named.len();
        let with = self.maybe(if depth > 0 { 15 } else { 0 }, |it| {
            it.with(outer, depth - 1)
        });
        let body = match self.below(100) {
            0..10 if depth > 0 => {
                let operator = self.pick(&[
                    "UNION",
                    "UNION ALL",
                    "UNION ALL",
                    "INTERSECT",
                    "INTERSECT ALL",
                    "EXCEPT",
                    "EXCEPT ALL",
                ]);
                self.several(2, 3, |it| {
                    format!("({})", it.query(outer, kinds, depth - 1))
                })
                .join(&format!(" {operator} "))
            }
            10..30 => self.grouped(outer, kinds, depth),
            30..35 => self.single_row(outer, kinds, depth),
            35..45 => self.windowed(outer, kinds, depth),
            _ => self.plain(outer, kinds, depth),
        };
        self.named.truncate(named);
        let is_first_of_each = body.starts_with("SELECT DISTINCT ON");
        if !is_first_of_each && self.chance(65) {
            return (format!("{with}{body}"), false);
        }
        let order: Vec<String> = (1..=kinds.len())
            .map(|number| format!("{number}{}", self.direction()))
            .collect();
        (
            format!("{with}{body} ORDER BY {}{}", order.join(", "), self.limit()),
            true,
        )
    }

    fn limit(&mut self) -> String {
        let offset = self.maybe(20, |it| format!(" OFFSET {}", it.below(4)));
        match self.below(10) {
            0..5 => format!(" LIMIT {}{offset}", self.below(8)),
            5 => format!("{offset} FETCH FIRST {} ROWS WITH TIES", 1 + self.below(4)),
            _ => offset,
        }
    }

    fn with(&mut self, outer: &[Column], depth: usize) -> String {
        let (name, mut kinds) = (self.alias(), self.kinds());
        let sql = if self.chance(30) {
            kinds.insert(0, Kind::Integer);
            let (own, joined) = (numbered("w.", &kinds), columns_of("j"));
            let seed = self.query(outer, &kinds[1..], 0);
            let scope = Scope {
                columns: &[own, joined].concat(),
                outer,
                depth: 0,
            };
            let cast = |(number, kind): (usize, &Kind)| format!(", c{number}::{}", kind.sql());
            let first: String = (1..).zip(&kinds[1..]).map(cast).collect();
            let next: String = kinds[1..]
                .iter()
                .map(|kind| format!(", ({})::{}", self.expression(scope, *kind, 1), kind.sql()))
                .collect();
            let (all, table, key) = (
                self.pick(&["", " ALL"]),
                self.pick(&NAMES),
                self.expression(
                    Scope {
                        columns: &scope.columns[..kinds.len()],
                        ..scope
                    },
                    Kind::Integer,
                    1,
                ),
            );
            let names: Vec<String> = numbered("", &kinds)
                .into_iter()
                .map(|column| column.sql)
                .collect();
            format!(
                "WITH RECURSIVE {name} ({}) AS (SELECT 0{first} FROM ({seed}) s UNION{all} \
                 SELECT w.c1 + 1{next} FROM {name} w JOIN {table} j ON j.id = {key} WHERE w.c1 < 3) ",
                names.join(", ")
            )
        } else {
            format!(
                "WITH {name} AS {}({}) ",
                self.pick(&["", "", "MATERIALIZED ", "NOT MATERIALIZED "]),
                self.query(outer, &kinds, depth)
            )
        };
        // Listed several times, it is likely to be read, and sometimes twice.
        self.named.extend(vec![(name, numbered("", &kinds)); 4]);
        sql
    }

    /// `FROM .. WHERE ..`.
    fn rows(&mut self, outer: &[Column], depth: usize) -> Source {
        let joins = self.pick(if outer.is_empty() {
            &[0, 0, 0, 1, 1, 1, 2, 2, 3]
        } else {
            &[0, 0, 0, 0, 0, 0, 1, 1, 2]
        });
        let mut source = self.source(outer, depth, joins);
        let scope = Scope {
            columns: &source.columns,
            outer,
            depth,
        };
        let mut conditions = self.several(0, 1, |it| {
            if it.chance(40) {
                it.indexable(scope)
            } else {
                it.condition(scope)
            }
        });
        if self.chance(60) {
            conditions.extend(self.equality(outer, &source.columns));
        }
        if depth > 0 && self.chance(25) {
            conditions.push(self.fill(
                "{b}",
                Scope {
                    columns: &source.columns,
                    outer,
                    depth,
                },
                Kind::Boolean,
                1,
            ));
        }
        let filter = if conditions.is_empty() {
            String::new()
        } else {
            format!(" WHERE {}", conditions.join(" AND "))
        };
        source.sql = format!("FROM {}{filter}", source.sql);
        source
    }

    pub fn equality(&mut self, left: &[Column], right: &[Column]) -> Option<String> {
        let kind = if self.chance(75) {
            Kind::Integer
        } else {
            self.kind()
        };
        Some(format!(
            "{} = {}",
            self.column(left, kind)?,
            self.column(right, kind)?
        ))
    }

    pub fn source(&mut self, outer: &[Column], depth: usize, joins: usize) -> Source {
        if joins == 0 {
            return self.relation(outer, depth, "");
        }
        let on_right = if self.chance(25) {
            self.below(joins)
        } else {
            0
        };
        let left = self.source(outer, depth, joins - 1 - on_right);
        let kind = self.pick(&[
            "JOIN",
            "JOIN",
            "JOIN",
            "LEFT JOIN",
            "LEFT JOIN",
            "LEFT JOIN",
            "RIGHT JOIN",
            "FULL JOIN",
        ]);
        let right = match on_right == 0 && matches!(kind, "JOIN" | "LEFT JOIN") && self.chance(35) {
            true => self.relation(&[&left.columns, outer].concat(), depth, "LATERAL "),
            false => self.source(outer, depth, on_right),
        };
        let columns = [left.columns.clone(), right.columns.clone()].concat();
        let equality = if kind == "FULL JOIN" || self.chance(90) {
            self.equality(&left.columns, &right.columns)
        } else {
            None
        };
        let mut conditions = vec![equality.unwrap_or_else(|| "true".to_owned())];
        if self.chance(30) {
            conditions.push(self.condition(Scope {
                columns: &columns,
                outer,
                depth: depth.min(1),
            }));
        }
        let sql = format!(
            "({} {kind} {} ON {})",
            left.sql,
            right.sql,
            conditions.join(" AND ")
        );
        Source {
            sql,
            columns,
            identity: [left.identity, right.identity].concat(),
        }
    }

    fn relation(&mut self, outer: &[Column], depth: usize, lateral: &str) -> Source {
        let (alias, scope) = (
            self.alias(),
            Scope {
                columns: outer,
                outer: &[],
                depth: 0,
            },
        );
        match self.below(100) {
            0..25 if depth > 0 => {
                let kinds = [vec![Kind::Integer], self.kinds()].concat();
                Source::derived(
                    format!(
                        "{lateral}({}) {alias}",
                        self.query(outer, &kinds, depth - 1)
                    ),
                    &alias,
                    &kinds,
                )
            }
            25..28 => {
                let kinds = self.kinds();
                let row = |it: &mut Self| {
                    kinds
                        .iter()
                        .map(|kind| it.expression(scope, *kind, 1))
                        .collect::<Vec<_>>()
                        .join(", ")
                };
                let names: Vec<String> = numbered("", &kinds)
                    .into_iter()
                    .map(|column| column.sql)
                    .collect();
                Source::derived(
                    format!(
                        "{lateral}(VALUES ({})) {alias} ({})",
                        self.several(1, 3, row).join("), ("),
                        names.join(", ")
                    ),
                    &alias,
                    &kinds,
                )
            }
            28..33 => {
                let template = self.pick(&["generate_series({i} % 3, {i} % 6)", "unnest({a})"]);
                let sql = format!(
                    "{} WITH ORDINALITY {alias} (c1, c2)",
                    self.fill(template, scope, Kind::Integer, 1)
                );
                Source::derived(sql, &alias, &[Kind::Integer, Kind::Big])
            }
            choice @ 33..70 if choice < 31 + 9 * self.named.len() && !self.named.is_empty() => {
                let (name, columns) = self.pick(&self.named.clone());
                Source::derived(
                    format!("{name} {alias}"),
                    &alias,
                    &columns.iter().map(|column| column.kind).collect::<Vec<_>>(),
                )
            }
            _ => Source {
                sql: format!("{} {alias}", self.pick(&NAMES)),
                columns: columns_of(&alias),
                identity: vec![format!("{alias}.id")],
            },
        }
    }

    fn plain(&mut self, outer: &[Column], kinds: &[Kind], depth: usize) -> String {
        let source = self.rows(outer, depth);
        let scope = Scope {
            columns: &source.columns,
            outer,
            depth,
        };
        let target = |kind: &Kind| match *kind == Kind::Integer && self.chance(4) {
            true => self.fill("unnest({a})", Scope { depth: 0, ..scope }, *kind, 1),
            false => self.expression(scope, *kind, 2),
        };
        let targets = select_list(kinds.iter().map(target).collect());
        format!(
            "SELECT {}{targets} {}",
            self.pick(&["", "", "", "", "", "", "DISTINCT ", "DISTINCT ON (1) "]),
            source.sql
        )
    }

    /// Aggregates without GROUP BY.
    pub fn single_row(&mut self, outer: &[Column], kinds: &[Kind], depth: usize) -> String {
        let source = self.rows(outer, depth);
        format!(
            "SELECT {} {}",
            select_list(
                kinds
                    .iter()
                    .map(|kind| self.aggregate(&source.columns, *kind, ""))
                    .collect()
            ),
            source.sql
        )
    }

    fn grouped(&mut self, outer: &[Column], kinds: &[Kind], depth: usize) -> String {
        let source = self.rows(outer, depth);
        let keys = self.several(1, 3, |it| match it.pick(&source.columns) {
            Column {
                sql,
                kind: Kind::Integer,
            } if it.chance(25) => Column {
                sql: format!("({sql} % 4)"),
                kind: Kind::Integer,
            },
            column => column,
        });
        let listed = keys
            .iter()
            .map(|key| key.sql.as_str())
            .collect::<Vec<_>>()
            .join(", ");
        let template = self.pick(&[
            "@",
            "@",
            "@",
            "@",
            "@",
            "ROLLUP (@)",
            "CUBE (@)",
            "GROUPING SETS (@, (), (@))",
            "DISTINCT ROLLUP (@), CUBE (@)",
        ]);
        let mut shown = [keys.clone(), keys].concat();
        shown.push(Column {
            sql: format!("grouping({listed})"),
            kind: Kind::Integer,
        });
        for kind in kinds.iter().copied().chain([Kind::Big]) {
            shown.push(Column {
                sql: self.aggregate(&source.columns, kind, ""),
                kind,
            });
        }
        let scope = Scope {
            columns: &shown,
            outer,
            depth,
        };
        let targets = select_list(
            kinds
                .iter()
                .map(|kind| self.expression(scope, *kind, 1))
                .collect(),
        );
        let having = self.maybe(35, |it| format!(" HAVING {}", it.condition(scope)));
        format!(
            "SELECT {targets} {} GROUP BY {}{having}",
            source.sql,
            template.replace('@', &listed)
        )
    }

    fn windowed(&mut self, outer: &[Column], kinds: &[Kind], depth: usize) -> String {
        let source = self.rows(outer, depth);
        let scope = Scope {
            columns: &source.columns,
            outer,
            depth: 0,
        };
        let mut targets: Vec<String> = kinds[1..]
            .iter()
            .map(|kind| self.expression(scope, *kind, 1))
            .collect();
        let (kind, is_total) = (kinds[0], self.chance(50));
        let over = self.window(&source, is_total);
        let functions: &[&str] = match (kind, is_total) {
            (Kind::Big, true) => &["row_number()"],
            (Kind::Big, false) => &["rank()", "dense_rank()"],
            (Kind::Integer, true) => &[
                "ntile(3)",
                "lag({k})",
                "lead({k}, {i} % 3, {k})",
                "nth_value({k}, 2)",
                "last_value({k})",
            ],
            (_, true) => &[
                "lag({k}, 2)",
                "lead({k})",
                "first_value({k})",
                "last_value({k})",
                "nth_value({k}, 3)",
            ],
            (_, false) => &[],
        };
        let call = match (functions, kind) {
            ([_, ..], _) if self.chance(50) => {
                let template = self.pick(functions);
                self.fill(template, scope, kind, 1) + &over
            }
            (_, Kind::Float) if self.chance(40) => {
                format!(
                    "floor({}(){over} * 16)",
                    self.pick(&["percent_rank", "cume_dist"])
                )
            }
            _ => self.aggregate(&source.columns, kind, &over),
        };
        targets.insert(0, call);
        if kinds.len() > 1 && self.chance(30) {
            let over = self.window(&source, false);
            targets[1] = self.aggregate(&source.columns, kinds[1], &over);
        }
        format!("SELECT {} {}", select_list(targets), source.sql)
    }

    /// Only a total order fixes which rows are so many rows away.
    fn window(&mut self, source: &Source, is_total: bool) -> String {
        let partition = self.maybe(60, |it| {
            format!("PARTITION BY {} ", it.pick(&source.columns).sql)
        });
        let key = self.pick(&source.columns);
        let mut order = vec![format!("{}{}", key.sql, self.direction())];
        order.extend(source.identity.iter().filter(|_| is_total).cloned());
        let (units, unit) = match key.kind {
            _ if is_total => ("ROWS", "@"),
            Kind::Integer | Kind::Big | Kind::Numeric | Kind::Float if self.chance(60) => {
                ("RANGE", "@")
            }
            Kind::Date if self.chance(60) => ("RANGE", "'@ days'"),
            _ => ("GROUPS", "@"),
        };
        let bounds = [
            "UNBOUNDED PRECEDING",
            "@ PRECEDING",
            "CURRENT ROW",
            "@ FOLLOWING",
            "UNBOUNDED FOLLOWING",
        ];
        let start = self.below(4);
        let end = start.max(1) + self.below(5 - start.max(1));
        let [start, end] = [start, end].map(|bound| {
            bounds[bound].replace('@', &unit.replace('@', &self.below(4).to_string()))
        });
        let exclusion = self.pick(&[
            "",
            "",
            "",
            " EXCLUDE CURRENT ROW",
            " EXCLUDE GROUP",
            " EXCLUDE TIES",
        ]);
        let frame = if self.chance(70) {
            format!(" {units} BETWEEN {start} AND {end}{exclusion}")
        } else {
            String::new()
        };
        format!(" OVER ({partition}ORDER BY {}{frame})", order.join(", "))
    }

    /// A condition of a form that an index can serve.
    pub fn indexable(&mut self, scope: Scope) -> String {
        let [first, second] =
            [(); 2].map(|()| self.pick(&scope.columns[..scope.columns.len().min(10)]));
        let template = match first.kind {
            Kind::Text if self.chance(40) => {
                self.pick(&["{first} LIKE {pattern}", "upper({first}) = upper({k})"])
            }
            Kind::Date if self.chance(50) => self.pick(&[
                "{first} {compare} {k} + interval '12 hours'",
                "{first} {compare} ({k})::timestamptz",
            ]),
            Kind::Integer if self.chance(15) => self.pick(&[
                "{first} = ANY ({a})",
                "{first} {compare} {l}",
                "{first} {compare} {n}",
            ]),
            _ => self.pick(&[
                "{first} = {k}",
                "{first} {compare} {k}",
                "{k} {compare} {first}",
                "{first} BETWEEN {k} AND {k}",
                "{first} IN ({k}, {k}, {k})",
                "{first} IS {not}NULL",
                "({first}, {second}) {compare} ({k}, {other})",
                "({first} {compare} {k} OR {second} {compare} {other})",
                "({first} {compare} {k} OR {first} IS NULL OR {first} IN ({k}, {k}))",
                "{first} = {k} AND {second} {compare} {other}",
                "({first}, {second}, {key}) {compare} ({k}, {other}, {i})",
            ]),
        };
        let fixed = Scope {
            columns: scope.outer,
            outer: &[],
            depth: 0,
        };
        let other = if template.contains("{other}") {
            self.expression(fixed, second.kind, 0)
        } else {
            String::new()
        };
        self.fill(template, fixed, first.kind, 0)
            .replace("{first}", &first.sql)
            .replace("{second}", &second.sql)
            .replace("{other}", &other)
            .replace("{key}", &scope.columns[0].sql)
    }

    /// A query of the kind that an application pages through, for which an index may give the rows and their order.
    pub fn indexed_query(&mut self) -> String {
        let (table, columns) = (self.pick(&NAMES), columns_of("p"));
        let scope = Scope {
            columns: &columns,
            outer: &[],
            depth: 0,
        };
        let conditions = [
            vec!["true".to_owned()],
            self.several(0, 2, |it| it.indexable(scope)),
        ]
        .concat()
        .join(" AND ");
        let keys = self.several(1, 2, |it| {
            it.pick(&[
                "p.id",
                "p.parent",
                "p.a",
                "p.a",
                "p.b",
                "p.l",
                "p.n",
                "p.t",
                "p.d",
                "p.a + p.b",
            ])
        });
        let order = keys
            .iter()
            .map(|key| format!("{key}{}", self.direction()))
            .collect::<Vec<_>>()
            .join(", ");
        let (keys, limit) = (keys.join(", "), 1 + self.below(6));
        let join = format!(
            "{} {} q ON q.id = p.parent",
            self.pick(&["JOIN", "LEFT JOIN"]),
            self.pick(&NAMES)
        );
        match self.below(8) {
            0 => format!(
                "SELECT min({0}), max({0}), max(p.id) FROM {table} p WHERE {conditions}",
                keys.split(',').next().unwrap_or_default()
            ),
            1 => format!(
                "SELECT {keys}, count(*), max(p.t) FROM {table} p WHERE {conditions} GROUP BY {keys} ORDER BY {order} LIMIT {limit}"
            ),
            2 => format!(
                "SELECT p.id, p.t, count(q.id) FROM {table} p {join} WHERE {conditions} GROUP BY p.id ORDER BY p.id DESC LIMIT {limit}"
            ),
            3 => format!(
                "SELECT p.id, q.a FROM {table} p {join} WHERE {conditions} ORDER BY {order}, p.id LIMIT {limit}"
            ),
            4 => format!(
                "SELECT {keys} FROM {table} p WHERE {conditions} ORDER BY {order}{}",
                self.limit()
            ),
            _ => format!(
                "SELECT * FROM {table} p WHERE {conditions} ORDER BY {order}, p.id{}{}",
                self.direction(),
                self.limit()
            ),
        }
    }
}

//! Random writes. No row of a target matches two rows of a source, since SQL would leave open which one counts.

use super::expressions::{Column, Kind, Scope};
use super::generator::Generator;
use super::queries::numbered;
use super::tables::{COLUMNS, NAMES, columns_of};

impl Generator {
    pub fn write(&mut self, depth: usize) -> String {
        let (table, target) = (self.pick(&NAMES), columns_of("w"));
        let scope = Scope {
            columns: &target,
            outer: &[],
            depth,
        };
        let write = match self.below(100) {
            0..20 => format!(
                "INSERT INTO {table} AS w {}{}",
                self.values(),
                self.on_conflict(&target)
            ),
            20..35 => {
                let (source, _) = self.keyed_source(depth, Kind::Text);
                let offset = self.below(60);
                format!(
                    "INSERT INTO {table} AS w (id, t) SELECT c1 + {offset}, c2 FROM {source} WHERE c1 > -1{}",
                    self.on_conflict(&target)
                )
            }
            35..55 => format!(
                "UPDATE {table} w SET {} WHERE {}",
                self.assignments(scope),
                self.choice(scope)
            ),
            55..60 => format!(
                "UPDATE {table} w SET id = id + {} WHERE id < 1000 AND {}",
                1000 * (1 + self.below(500)),
                self.choice(scope)
            ),
            60..70 => {
                let kind = self.kind();
                let (source, columns) = self.keyed_source(depth, kind);
                let scope = Scope {
                    columns: &[target.clone(), columns].concat(),
                    ..scope
                };
                format!(
                    "UPDATE {table} w SET {} FROM {source} WHERE w.{} = s.c1",
                    self.assignments(scope),
                    self.pick(&["id", "a"])
                )
            }
            70..76 => format!(
                "DELETE FROM {table} w WHERE {} AND id % 3 = {}",
                self.choice(scope),
                self.below(3)
            ),
            76..80 => {
                format!(
                    "DELETE FROM {table} w USING {} s WHERE w.a = s.b AND s.id = w.b AND s.v",
                    self.pick(&NAMES)
                )
            }
            _ => return self.merge(table, scope),
        };
        let returned = self.kind();
        let returning = format!(
            " RETURNING w.id AS c1, {} AS c2",
            self.expression(scope, returned, 1)
        );
        match self.below(10) {
            0 => format!(
                "WITH done AS ({write}{returning}) SELECT * FROM done LEFT JOIN {table} o ON o.id = done.c1"
            ),
            1 => format!("WITH unread AS ({write}) SELECT count(*) FROM {table}"),
            2..6 => write + &returning,
            _ => write,
        }
    }

    fn choice(&mut self, scope: Scope) -> String {
        if self.chance(60) {
            self.indexable(scope)
        } else {
            self.condition(scope)
        }
    }

    /// A subquery `s` with no two rows of one `c1`.
    fn keyed_source(&mut self, depth: usize, kind: Kind) -> (String, Vec<Column>) {
        let kinds = [Kind::Integer, kind];
        let query = self.query(&[], &kinds, depth.saturating_sub(1));
        (
            format!("(SELECT DISTINCT ON (c1) * FROM ({query}) k ORDER BY c1, c2 LIMIT 12) s"),
            numbered("s.", &kinds),
        )
    }

    fn values(&mut self) -> String {
        let first = self.below(COLUMNS.len() - 2);
        let columns = &COLUMNS[first..first + 3];
        let mut id = self.below(100);
        let rows = self.several(1, 4, |it| {
            id += 1 + it.below(20);
            let parent = it.pick(&["NULL", "NULL", "DEFAULT", "1", "2"]);
            let values = columns.iter().map(|(_, kind)| {
                if it.chance(15) {
                    "DEFAULT".to_owned()
                } else {
                    it.value(*kind)
                }
            });
            format!(
                "({id}, {parent}, {})",
                values.collect::<Vec<_>>().join(", ")
            )
        });
        format!(
            "(id, parent, {}) VALUES {}",
            columns
                .iter()
                .map(|(name, _)| *name)
                .collect::<Vec<_>>()
                .join(", "),
            rows.join(", ")
        )
    }

    fn on_conflict(&mut self, target: &[Column]) -> String {
        let scope = Scope {
            columns: &[target, &columns_of("excluded")].concat(),
            outer: &[],
            depth: 0,
        };
        match self.below(10) {
            0..2 => String::new(),
            2..4 => " ON CONFLICT DO NOTHING".to_owned(),
            _ => {
                let assignments = self.assignments(scope);
                format!(
                    " ON CONFLICT (id) DO UPDATE SET {assignments}{}",
                    self.maybe(40, |it| format!(" WHERE {}", it.condition(scope)))
                )
            }
        }
    }

    /// Values are kept small, so that arithmetic on them seldom overflows and conditions go on matching.
    fn assignments(&mut self, scope: Scope) -> String {
        if scope.depth > 0 && self.chance(10) {
            return format!(
                "(v, d) = ({})",
                self.single_row(&scope.for_subquery(), &[Kind::Boolean, Kind::Date], 0)
            );
        }
        let first = self.below(COLUMNS.len() - 1);
        let assign = |(name, kind): &(&str, Kind)| {
            let template = match kind {
                _ if self.chance(5) => "DEFAULT",
                Kind::Integer | Kind::Big | Kind::Numeric => "{k} % 12",
                Kind::Text => "left({k}, 3)",
                Kind::Array if self.chance(50) => return format!("{name}[1] = {}", self.below(4)),
                Kind::Array => "({k})[1:3]",
                _ => "{k}",
            };
            format!("{name} = {}", self.fill(template, scope, *kind, 2))
        };
        COLUMNS[first..first + 2]
            .iter()
            .map(assign)
            .collect::<Vec<_>>()
            .join(", ")
    }

    fn merge(&mut self, table: &str, target: Scope) -> String {
        let (source, columns) = self.keyed_source(target.depth, Kind::Text);
        let both = Scope {
            columns: &[target.columns, &columns].concat(),
            outer: &[],
            depth: 0,
        };
        let clauses = [
            self.maybe(30, |it| format!(" WHEN MATCHED AND w.id % 4 = 0 AND {} THEN DELETE", it.condition(both))),
            self.maybe(20, |it| format!(" WHEN MATCHED AND {} THEN DO NOTHING", it.condition(both))),
            format!(" WHEN MATCHED THEN UPDATE SET {}", self.assignments(both)),
            self.maybe(70, |_| {
                " WHEN NOT MATCHED AND s.c1 > 0 THEN INSERT (id, t, a) VALUES (s.c1, left(s.c2, 3), DEFAULT)".to_owned()
            }),
        ];
        format!(
            "MERGE INTO {table} w USING {source} ON w.id = s.c1{}",
            clauses.concat()
        )
    }
}

//! A round's tables: all with the same columns, but with random sizes, indexes and referential actions.

use super::expressions::{Column, Kind};
use super::generator::Generator;

/// The `parent` of each but the first refers to the one before it.
pub const NAMES: [&str; 4] = ["t1", "t2", "t3", "t4"];

/// The columns besides `id` and `parent`.
pub const COLUMNS: [(&str, Kind); 9] = [
    ("a", Kind::Integer),
    ("b", Kind::Integer),
    ("l", Kind::Big),
    ("n", Kind::Numeric),
    ("f", Kind::Float),
    ("t", Kind::Text),
    ("v", Kind::Boolean),
    ("d", Kind::Date),
    ("r", Kind::Array),
];

/// The columns of a table that goes by `alias`. The first is `id`.
pub fn columns_of(alias: &str) -> Vec<Column> {
    let all = [("id", Kind::Integer), ("parent", Kind::Integer)]
        .into_iter()
        .chain(COLUMNS);
    all.map(|(name, kind)| Column {
        sql: format!("{alias}.{name}"),
        kind,
    })
    .collect()
}

impl Generator {
    /// The statements that make and fill the tables, and make a view.
    pub fn schema(&mut self) -> Vec<String> {
        let (mut statements, mut parents) = (Vec::new(), 0);
        for (position, name) in NAMES.into_iter().enumerate() {
            let mut columns = vec!["id int PRIMARY KEY".to_owned(), "parent int".to_owned()];
            if position > 0 {
                let [update, delete] = [(); 2].map(|()| {
                    self.pick(&[
                        "CASCADE",
                        "CASCADE",
                        "SET NULL",
                        "SET DEFAULT",
                        "NO ACTION",
                        "RESTRICT",
                    ])
                });
                columns[1] += &format!(
                    " REFERENCES {} ON UPDATE {update} ON DELETE {delete}",
                    NAMES[position - 1]
                );
            }
            for (column, kind) in COLUMNS {
                columns.push(format!(
                    "{column} {}{}",
                    kind.sql(),
                    self.maybe(20, |it| format!(" DEFAULT {}", it.value(kind)))
                ));
            }
            statements.push(format!("CREATE TABLE {name} ({})", columns.join(", ")));
            statements.extend(self.several(0, 4, |it| it.index(name)));
            let size = self.pick(&[3, 8, 15, 15, 30, 30, 70, 300]);
            let rows: Vec<String> = (1..=size).map(|id| self.row(id, parents)).collect();
            statements.push(format!("INSERT INTO {name} VALUES {}", rows.join(", ")));
            parents = size;
        }
        let kinds = [Kind::Integer, self.kind(), self.kind()];
        statements.push(format!(
            "CREATE VIEW shown AS {}",
            self.query(&[], &kinds, 0)
        ));
        self.named
            .push(("shown".to_owned(), super::queries::numbered("", &kinds)));
        statements
    }

    fn index(&mut self, table: &str) -> String {
        let key = |it: &mut Self| {
            let key = it.pick(&[
                "parent", "parent", "a", "a", "a", "b", "b", "l", "n", "f", "t", "t", "v", "d",
                "id", "(a + b)", "upper(t)",
            ]);
            format!("{key}{}", it.direction())
        };
        let keys = self.several(1, 3, key).join(", ");
        let predicate = self.maybe(15, |it| {
            format!(
                " WHERE {}",
                it.pick(&["a IS NOT NULL", "v", "b > 3", "t = 'a'"])
            )
        });
        format!("CREATE INDEX ON {table} ({keys}){predicate}")
    }

    fn row(&mut self, id: usize, parents: usize) -> String {
        let parent = if parents == 0 || self.chance(15) {
            "NULL".to_owned()
        } else {
            (1 + self.below(parents)).to_string()
        };
        let values = COLUMNS.map(|(_, kind)| {
            if self.chance(15) {
                "NULL".to_owned()
            } else {
                self.value(kind)
            }
        });
        format!("({id}, {parent}, {})", values.join(", "))
    }
}

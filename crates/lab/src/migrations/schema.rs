//! The schema of a run, and random steps of a migration from it.
//!
//! The columns of `items` come, go and change their types. The keys of `sites` are renumbered under
//! its `visits`.

use rand::prelude::*;

use super::kinds::{self, KINDS, Kind};

const TYPES: &str = "CREATE TYPE grade AS ENUM ('low', 'high');
    CREATE DOMAIN rated AS grade;
    CREATE TYPE verdict AS (grade grade, points int)";

const FOREIGN_KEY: &str =
    "CONSTRAINT at_site FOREIGN KEY (site) REFERENCES sites ON UPDATE CASCADE";

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub kind: Kind,
    /// For a string, the kind of value that it spells.
    meaning: Kind,
    /// For a generated column, the one that it is computed from.
    pub input: Option<usize>,
    pub is_dropped: bool,
}

/// Columns are known by their places here, which dropped ones keep.
#[derive(Clone)]
pub struct Schema {
    pub columns: Vec<Column>,
    labels: Vec<String>,
    /// Makes names that were never used.
    steps: usize,
}

/// One transaction of a migration.
pub struct Step {
    pub sql: String,
    /// What PostgreSQL runs in its place, if anything.
    pub oracle_sql: Option<String>,
    pub effect: Effect,
    /// Whether it casts one type of exact numbers to another.
    pub is_narrowing: bool,
    /// See [`kinds::loss`].
    pub loss: Option<String>,
    pub is_masking: bool,
    /// The schema once it has succeeded.
    pub schema: Schema,
}

/// What a step may do to a late write.
#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    None,
    /// It converts the column, or computes it.
    Convert {
        column: usize,
        /// Another column that it reads.
        input: Option<usize>,
        /// Whether it depends on nothing but the value and the settings.
        is_repeatable: bool,
    },
    Drop(usize),
    /// It changes the keys of some sites, and those of the visits that its node has.
    Renumber {
        /// Whether it gives a key that it has freed to a new site.
        inserts: bool,
    },
    /// It converts the keys of sites and visits alike.
    ConvertKeys,
}

impl Column {
    fn random(name: String, random: &mut StdRng) -> Self {
        let meaning = *KINDS.choose(random).expect("there are some");
        Self {
            name,
            kind: if random.random_bool(0.35) {
                "text"
            } else {
                meaning
            },
            meaning,
            input: None,
            is_dropped: false,
        }
    }
}

impl Schema {
    pub fn random(random: &mut StdRng) -> Self {
        let column = |place| Column::random(format!("c{place}"), random);
        Self {
            columns: (0..5).map(column).collect(),
            labels: vec!["low".into(), "high".into()],
            steps: 0,
        }
    }

    /// The SQL that makes it.
    pub fn creation(&self) -> String {
        let columns = self.columns.iter();
        let columns = Vec::from_iter(columns.map(|it| format!("{} {}", it.name, it.kind)));
        format!(
            "{TYPES};
            CREATE FUNCTION pounds(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT round($1 / 100, 2)';
            CREATE FUNCTION same(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE TABLE items (id int PRIMARY KEY, region int, {});
            CREATE INDEX ON items (c0); CREATE INDEX ON items (c1, c2);
            CREATE TABLE sites (id int PRIMARY KEY, name text);
            CREATE TABLE visits (id int PRIMARY KEY, region int, site int, {FOREIGN_KEY});
            INSERT INTO sites SELECT n, 'site ' || n FROM generate_series(1, 6) n",
            columns.join(", ")
        )
    }

    /// The places of the columns that are not dropped.
    pub fn live(&self) -> Vec<usize> {
        let places = 0..self.columns.len();
        places.filter(|it| !self.columns[*it].is_dropped).collect()
    }

    /// Those of them that can be written.
    pub fn writable(&self) -> Vec<usize> {
        let mut places = self.live();
        places.retain(|it| self.columns[*it].input.is_none());
        places
    }

    /// A value for a column, as SQL. An `awkward` one is likely to stop a conversion.
    pub fn literal(&self, column: usize, is_awkward: bool, random: &mut StdRng) -> String {
        let Column { kind, meaning, .. } = self.columns[column];
        if let Some(text) = kinds::awkward_text_of(kind).filter(|_| is_awkward) {
            return format!("'{text}'");
        }
        if random.random_bool(0.15) {
            return "NULL".into();
        }
        let spelt = if kinds::is_string(kind) {
            meaning
        } else {
            kind
        };
        let text = kinds::text_of(spelt, &self.labels, random);
        format!("'{text}'::{kind}")
    }

    /// It may well fail. `may_write` allows steps that write rows, and so cannot be run twice.
    pub fn step(&self, may_write: bool, random: &mut StdRng) -> Step {
        let mut step = Step {
            sql: String::new(),
            oracle_sql: None,
            effect: Effect::None,
            is_narrowing: false,
            loss: None,
            is_masking: false,
            schema: self.clone(),
        };
        step.schema.steps += 1;
        let column = *self.writable().choose(random).expect("some are kept");
        match random.random_range(0..100) {
            0..8 => step.rewrite(column, random),
            8..18 => step.add_column(random),
            18..23 => step.generate(column),
            23..28 if self.writable().len() > 3 => {
                step.drop_column(*self.live().choose(random).expect("some are kept"));
            }
            28..31 => step.rename_column(column),
            31..43 => step.alter_enum(random),
            43..46 => step.replace_function(),
            46..58 if may_write => step.renumber(random),
            _ => step.convert(column, random),
        }
        step
    }
}

impl Step {
    fn alter_type(&mut self, column: usize, to: Kind, using: Option<&str>) {
        let column = &mut self.schema.columns[column];
        let name = &column.name;
        let using = using.map_or(String::new(), |it| {
            format!(" USING {}", it.replace('$', name))
        });
        self.sql = format!("ALTER TABLE items ALTER {name} TYPE {to}{using}");
        if !kinds::is_string(column.kind) {
            column.meaning = column.kind;
        }
        column.kind = to;
    }

    fn convert(&mut self, column: usize, random: &mut StdRng) {
        let Column { kind, meaning, .. } = self.schema.columns[column];
        let (to, using) = kinds::conversion(kind, meaning, random);
        self.alter_type(column, to, using.as_deref());
        self.loss = kinds::loss(kind, to, using.as_deref());
        self.is_masking = using
            .as_ref()
            .is_some_and(|it| kinds::masking(kind, it).is_some());
        self.is_narrowing = using.is_none() && [kind, to].into_iter().all(kinds::is_exact_number);
        self.effect = Effect::Convert {
            column,
            input: None,
            is_repeatable: true,
        };
    }

    /// Converts a column in a way that cannot be done again later.
    fn rewrite(&mut self, column: usize, random: &mut StdRng) {
        let kind = self.schema.columns[column].kind;
        let other = *self
            .schema
            .writable()
            .choose(random)
            .expect("some are kept");
        let mut input = None;
        match random.random_range(0..4) {
            0 => self.alter_type(column, kind, Some("same($)")),
            1 => self.alter_type(
                column,
                "text",
                Some("coalesce($::text, (random() > 2)::text)"),
            ),
            _ => {
                let using = format!("concat($, '/', {})", self.schema.columns[other].name);
                self.alter_type(column, "text", Some(&using));
                input = Some(other).filter(|other| *other != column);
            }
        }
        let is_repeatable = self.sql.contains("concat") && input.is_none();
        self.effect = Effect::Convert {
            column,
            input,
            is_repeatable,
        };
    }

    fn add_column(&mut self, random: &mut StdRng) {
        let column = Column::random(format!("added{}", self.schema.steps), random);
        let Column { name, kind, .. } = column.clone();
        self.schema.columns.push(column);
        let mut default = self
            .schema
            .literal(self.schema.columns.len() - 1, false, random);
        if random.random_bool(0.4) {
            // Volatile, and yet the same in both databases.
            default = format!("CASE WHEN random() < 2 THEN {default}::{kind} END");
        }
        self.sql = format!(
            "ALTER TABLE items ADD {name} {kind} DEFAULT {default}; ALTER TABLE items ALTER {name} DROP DEFAULT"
        );
    }

    /// Adds a generated column, or makes the one that there is an ordinary one.
    fn generate(&mut self, input: usize) {
        let schema = &mut self.schema;
        let generated = schema
            .live()
            .into_iter()
            .find(|it| schema.columns[*it].input.is_some());
        if let Some(column) = generated {
            let name = &schema.columns[column].name;
            self.sql = format!("ALTER TABLE items ALTER {name} DROP EXPRESSION");
            let input = schema.columns[column].input.take();
            self.effect = Effect::Convert {
                column,
                input,
                is_repeatable: false,
            };
            return;
        }
        let Column {
            name: source, kind, ..
        } = &schema.columns[input];
        let expression = if kinds::is_exact_number(kind) {
            format!("{source} + 1")
        } else {
            format!("({source} IS NULL)::int")
        };
        let name = format!("generated{}", schema.steps);
        self.sql =
            format!("ALTER TABLE items ADD {name} int GENERATED ALWAYS AS ({expression}) STORED");
        let column = schema.columns.len();
        let input = Some(input);
        schema.columns.push(Column {
            name,
            kind: "int",
            meaning: "int",
            input,
            is_dropped: false,
        });
        self.effect = Effect::Convert {
            column,
            input,
            is_repeatable: true,
        };
    }

    fn drop_column(&mut self, column: usize) {
        self.sql = format!(
            "ALTER TABLE items DROP {}",
            self.schema.columns[column].name
        );
        self.schema.columns[column].is_dropped = true;
        self.effect = Effect::Drop(column);
    }

    fn rename_column(&mut self, column: usize) {
        let new = format!("renamed{}", self.schema.steps);
        let old = std::mem::replace(&mut self.schema.columns[column].name, new.clone());
        self.sql = format!("ALTER TABLE items RENAME {old} TO {new}");
    }

    /// Names are used again, so that a label that was cast by its name would be another.
    fn alter_enum(&mut self, random: &mut StdRng) {
        let Schema { labels, steps, .. } = &mut self.schema;
        let name = ["low", "high", "poor", "fair"]
            .choose(random)
            .expect("there are some");
        match random.random_range(0..7) {
            0 => {
                // It fails while a column has one of these types.
                self.sql =
                    format!("DROP TYPE verdict; DROP DOMAIN rated; DROP TYPE grade; {TYPES}");
                // PostgreSQL needs them still, for the copies of what was written.
                self.oracle_sql = Some(format!(
                    "ALTER TYPE verdict RENAME TO verdict{steps}; ALTER DOMAIN rated RENAME TO rated{steps};
                    ALTER TYPE grade RENAME TO grade{steps}; {TYPES}"
                ));
                *labels = vec!["low".into(), "high".into()];
            }
            1 | 2 => {
                self.sql = format!("ALTER TYPE grade ADD VALUE '{name}' BEFORE '{}'", labels[0]);
                labels.push((*name).into());
            }
            _ => {
                let label = labels.choose_mut(random).expect("it has labels");
                self.sql = format!("ALTER TYPE grade RENAME VALUE '{label}' TO '{name}'");
                *label = (*name).into();
            }
        }
    }

    fn replace_function(&mut self) {
        self.sql = format!(
            "CREATE OR REPLACE FUNCTION pounds(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 + {}'",
            self.schema.steps
        );
    }

    fn renumber(&mut self, random: &mut StdRng) {
        let middle = "(SELECT id FROM sites ORDER BY id OFFSET 3 LIMIT 1)";
        let shift = format!(
            "UPDATE sites SET id = -id WHERE id >= {middle}; UPDATE sites SET id = 1 - id WHERE id < 0"
        );
        let without_key = |sql: &str| {
            format!(
                "ALTER TABLE visits DROP CONSTRAINT at_site; {sql}; ALTER TABLE visits ADD {FOREIGN_KEY}"
            )
        };
        let convert_sites = "ALTER TABLE sites ALTER id TYPE bigint USING id + 1";
        self.effect = Effect::Renumber { inserts: false };
        self.sql = match random.random_range(0..6) {
            0 => shift,
            1 => {
                self.effect = Effect::Renumber { inserts: true };
                let name = format!("site {}", 100 + self.schema.steps);
                format!("{shift}; INSERT INTO sites VALUES ({middle} - 1, '{name}')")
            }
            2 => "UPDATE sites SET id = -id; UPDATE sites SET id = (SELECT 1 - min(id) FROM sites) + id".into(),
            3 => without_key(&format!("{convert_sites}; UPDATE visits SET site = site + 1")),
            _ => {
                self.effect = Effect::ConvertKeys;
                without_key(&format!(
                    "{convert_sites}; ALTER TABLE visits ALTER site TYPE bigint USING site + 1"
                ))
            }
        };
    }
}

//! The generator's state, and the statements that it makes.

use std::fmt;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::expressions::{Column, Kind};

pub struct Generator {
    random: StdRng,
    /// How many aliases the current statement has.
    aliases: usize,
    /// The values of its parameters, if it is to have any.
    pub parameters: Option<Vec<String>>,
    /// The views and the queries of WITH that are in sight.
    pub named: Vec<(String, Vec<Column>)>,
}

pub struct Statement {
    pub sql: String,
    pub parameters: Vec<String>,
    /// Whether the order of its rows is fixed.
    pub is_ordered: bool,
    /// The tables that it may change.
    pub written: Vec<&'static str>,
}

/// The statement with its parameters' values, as one text.
impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.parameters.is_empty() {
            true => formatter.write_str(&self.sql),
            false => write!(
                formatter,
                "PREPARE s AS {}; EXECUTE s({})",
                self.sql,
                self.parameters.join(", ")
            ),
        }
    }
}

impl Generator {
    pub fn new(seed: u64, round: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed << 32 ^ round),
            aliases: 0,
            parameters: None,
            named: Vec::new(),
        }
    }

    pub fn statement(&mut self) -> Statement {
        self.aliases = 0;
        self.parameters = self.chance(20).then(Vec::new);
        let depth = self.pick(&[0, 1, 1, 1, 2, 2, 3]);
        let (sql, is_ordered, written) = if self.chance(20) {
            (
                self.write(depth.min(2)),
                false,
                super::tables::NAMES.to_vec(),
            )
        } else if self.chance(25) {
            (self.indexed_query(), true, Vec::new())
        } else {
            let kinds = self.kinds();
            let (sql, is_ordered) = self.ordered_query(&[], &kinds, depth);
            (sql, is_ordered, Vec::new())
        };
        // A part that was made and then not used leaves a parameter with no type, which is an error worth comparing too.
        Statement {
            sql,
            parameters: self.parameters.take().unwrap_or_default(),
            is_ordered,
            written,
        }
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.random.random_range(0..bound)
    }

    pub fn chance(&mut self, percent: usize) -> bool {
        self.below(100) < percent
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Between `least` and `most` of something.
    pub fn several<T>(
        &mut self,
        least: usize,
        most: usize,
        mut make: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..least + self.below(most - least + 1))
            .map(|_| make(self))
            .collect()
    }

    /// A clause, or with the remaining chance nothing.
    pub fn maybe(&mut self, percent: usize, make: impl FnOnce(&mut Self) -> String) -> String {
        if self.chance(percent) {
            make(self)
        } else {
            String::new()
        }
    }

    pub fn kinds(&mut self) -> Vec<Kind> {
        self.several(1, 3, Self::kind)
    }

    pub fn kind(&mut self) -> Kind {
        if self.chance(45) {
            Kind::Integer
        } else {
            self.pick(&Kind::ALL)
        }
    }

    pub fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("r{}", self.aliases)
    }
}

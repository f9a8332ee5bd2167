//! Keeps the text of a routine's body from meaning the columns that a table which it writes has gained since.
//!
//! A table in FROM gets aliases for those. A written table has no place for any, so the names that they would take over are written out.

use siding_query::{FullName, Meaning};
use siding_syntax::ast::{DataStatement, Expr, Name, Position};
use siding_syntax::visit::Visitor;
use siding_tables::catalog::{Routine, has_whole_name};

use super::Reader;
use crate::ddl::write_in_full;

struct Targets(Vec<String>);

impl Visitor for Targets {
    fn written_table(&mut self, name: &mut Name) {
        self.0.push(name.name.clone());
    }
}

/// The whole row of a source, in a form that neither a column takes over, nor a list expands.
pub(super) fn whole_row(source: Vec<String>) -> Expr {
    Expr::Coalesce(vec![Expr::Star(source, Position::default())])
}

impl Reader<'_> {
    /// For a statement of the routine that is called `name`.
    pub(super) fn pass_later_columns_of_targets(
        &self,
        statement: &mut DataStatement,
        name: &str,
        routine: &Routine,
    ) {
        let (used, mut targets) = (routine.depends_on(), Targets(Vec::new()));
        targets.statement(statement);
        let tables = used.iter().filter_map(|it| self.catalog.table(*it));
        let tables = tables.filter(|it| targets.0.contains(&it.name));
        let columns = Vec::from_iter(tables.flat_map(|it| &it.columns));
        let is_later = |name: &String| {
            let mut namesakes = columns.iter().filter(|it| it.name == *name);
            namesakes.any(|it| !used.contains(&it.oid))
        };
        if !columns.iter().any(|it| is_later(&it.name)) {
            return;
        }
        let parameters = self.runner.body_parameters(name, routine);
        let Ok(meaning) = Meaning::of(self.runner, statement, &parameters) else {
            return;
        };
        let path_of = |first: &str, rest: &[String]| {
            let path = [first.to_owned()].into_iter().chain(rest.iter().cloned());
            Expr::Column(path.collect(), Position::default())
        };
        write_in_full(statement, &meaning, |path, full| {
            path.last().filter(|it| is_later(it))?;
            Some(match *full {
                FullName::Column { ref source, .. } => path_of(source, path),
                FullName::WholeRow => whole_row(path.to_vec()),
                // As PostgreSQL writes it, unless a source may be called as the routine is.
                FullName::Variable { .. }
                    if path.len() == 1 && !has_whole_name(&routine.body, name) =>
                {
                    path_of(name, path)
                }
                FullName::Variable { index, fields } => {
                    let parameter = Expr::Parameter(index as u32 + 1, Position::default());
                    let field = |record, field: &String| Expr::Field {
                        operand: Box::new(record),
                        field: field.clone(),
                    };
                    path[path.len() - fields..].iter().fold(parameter, field)
                }
            })
        });
    }
}

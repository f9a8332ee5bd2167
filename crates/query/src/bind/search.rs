//! Binding SEARCH and CYCLE, which add columns to a recursive query that say how each row was reached: its *trail*.
//!
//! ```text
//!                 first rows          later rows
//! breadth first   ROW(0, key)         ROW(depth + 1, key)
//! depth first     ARRAY[ROW(key)]     sequence || ROW(key)
//! cycle's mark    unmarked            marked if ROW(key) = ANY(path); a marked row leads to no others
//! cycle's path    ARRAY[ROW(key)]     path || ROW(key)
//! ```

use siding_syntax::ast::{self, FromItem, QueryBody};
use siding_values::{Coercion, Error, Expr, Result, Type, bail, error};

use super::scope::{Column, Place, fields_of};
use super::{Binder, Output};

impl Binder<'_> {
    /// Adds the trail to a term, whose columns become like `declared`. `earlier` is the trail of the row that it reads.
    pub(super) fn with_trail(
        &mut self,
        table: &ast::CommonTable,
        term: Output,
        declared: &[Column],
        earlier: Option<Vec<Column>>,
    ) -> Result<Output> {
        let convert = |(own, like): (Column, &Column)| {
            Ok(Column::new(
                &like.name,
                own.expr.coerce(&like.expr.ty, Coercion::Implicit, self)?,
            ))
        };
        let columns = term
            .columns
            .into_iter()
            .zip(declared)
            .map(convert)
            .collect::<Result<_>>()?;
        let Output {
            mut node,
            mut columns,
        } = self.put_in_slots(
            Output {
                node: term.node,
                columns,
            },
            &table.name,
        )?;
        let mut earlier = earlier.into_iter().flatten().map(|column| column.expr);
        let mut trail = Vec::new();
        if let Some(search) = &table.search {
            let key = key_of(&columns, &search.columns, "search")?;
            let sequence = match search.breadth_first {
                true => Expr::row(
                    [self.depth_after(earlier.next())?]
                        .into_iter()
                        .chain(key)
                        .collect(),
                ),
                false => self.path_after(earlier.next(), Expr::row(key))?,
            };
            trail.push(Column::new(&search.sequence, sequence));
        }
        if let Some(cycle) = &table.cycle {
            let key = Expr::row(key_of(&columns, &cycle.columns, "cycle")?);
            let marks = [&cycle.marked, &cycle.unmarked]
                .map(|mark| self.expression_in(Place::stored("CYCLE"), mark));
            let (marks, _) = Expr::unify(marks.into_iter().collect::<Result<_>>()?, "CYCLE", self)?;
            let (marked, mut mark) = (marks[0].clone(), marks[1].clone());
            let (earlier_mark, path) = (earlier.next(), earlier.next());
            if let Some((earlier_mark, path)) = earlier_mark.zip(path.clone()) {
                node = node.filter(vec![Expr::binary(
                    "<>",
                    earlier_mark,
                    marked.clone(),
                    self,
                )?]);
                let repeats = Expr::quantified("=", false, key.clone(), path, self)?;
                mark = Expr::case(None, vec![(repeats, marked)], Some(mark), self)?;
            }
            trail.extend([
                Column::new(&cycle.mark, mark),
                Column::new(&cycle.path, self.path_after(path, key)?),
            ]);
        }
        for column in trail {
            if columns.iter().any(|other| other.name == column.name) {
                bail!(
                    SYNTAX_ERROR,
                    "column name \"{}\" already used in WITH query column list",
                    column.name
                );
            }
            columns.push(column);
        }
        Ok(Output { node, columns })
    }

    fn depth_after(&self, earlier: Option<Expr>) -> Result<Expr> {
        let Some(earlier) = earlier else {
            return Ok(Expr::constant(0, Type::INT8));
        };
        Expr::binary(
            "+",
            fields_of(earlier)?.swap_remove(0).expr,
            Expr::constant(1, Type::INT8),
            self,
        )
    }

    fn path_after(&mut self, earlier: Option<Expr>, key: Expr) -> Result<Expr> {
        let step = Expr::array(vec![key], None, self)?;
        earlier.map_or(Ok(step.clone()), |earlier| {
            self.system_call("array_cat", vec![earlier, step])
        })
    }
}

fn key_of(columns: &[Column], names: &[String], clause: &str) -> Result<Vec<Expr>> {
    let find = |(place, name): (usize, &String)| {
        if names[..place].contains(name) {
            bail!(
                DUPLICATE_COLUMN,
                "{clause} column \"{name}\" specified more than once"
            );
        }
        let missing = || {
            error!(
                SYNTAX_ERROR,
                "{clause} column \"{name}\" not in WITH query column list"
            )
        };
        Ok(columns
            .iter()
            .find(|column| column.name == name)
            .ok_or_else(missing)?
            .expr
            .clone())
    };
    names.iter().enumerate().map(find).collect()
}

/// Fails unless each row of a recursive term comes straight from one row of the query itself.
pub fn check_term(term: &ast::Query, name: &str) -> Result<()> {
    match &term.body {
        QueryBody::Select(select)
            if term.with.is_none()
                && select.from.iter().any(|source| reads(source, name))
                && select.group_by.is_empty()
                && select.distinct == ast::Distinct::No =>
        {
            Ok(())
        }
        _ => Err(Error::unsupported(
            "SEARCH or CYCLE, unless a plain SELECT reads the query in its own FROM,",
        )),
    }
}

fn reads(source: &FromItem, table: &str) -> bool {
    match source {
        FromItem::Table { name, .. } => name.schema.is_none() && name.name == table,
        FromItem::Join(join) => reads(&join.left, table) || reads(&join.right, table),
        FromItem::Subquery { .. } | FromItem::Functions { .. } => false,
    }
}

//! Converts INSERT, UPDATE, DELETE and MERGE.

use pg_raw_parse::list::NodeList;
use pg_raw_parse::raw::{CmdType, MergeMatchKind, OnConflictAction, OverridingKind, SubLinkType};
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, Result, bail};

use super::table::index_key;
use super::{
    Depth, each, expect_node, is_present, position, refuse_if, relation_with_only, required, text,
    unexpected,
};
use crate::ast::*;

impl Depth {
    pub(super) fn data_statement(self, node: Node) -> Result<DataStatement> {
        let inner = self.deeper()?;
        Ok(match node {
            Node::SelectStmt(_) => DataStatement::Query(self.query_node(node)?),
            Node::InsertStmt(insert) => DataStatement::Insert(inner.insert(insert)?),
            Node::UpdateStmt(update) => DataStatement::Update(inner.update(update)?),
            Node::DeleteStmt(delete) => DataStatement::Delete(inner.delete(delete)?),
            Node::MergeStmt(merge) => DataStatement::Merge(inner.merge(merge)?),
            _ => {
                return Err(Error::unsupported(
                    "a statement that neither reads nor writes rows here",
                ));
            }
        })
    }

    fn insert(self, insert: &nodes::InsertStmt) -> Result<Box<Insert>> {
        let source = is_present(insert.select_stmt())
            .then(|| self.query_node(insert.select_stmt()))
            .transpose()?;
        Ok(Box::new(Insert {
            with: self.with(insert.with_clause())?,
            table: target_table(insert.relation())?,
            columns: self.target_columns(insert.cols())?,
            overriding: overriding(insert.override_),
            source: source.map(|query| *query),
            on_conflict: insert
                .on_conflict_clause()
                .map(|clause| self.on_conflict(clause))
                .transpose()?,
            returning: self.returning(insert.returning_clause())?,
        }))
    }

    fn on_conflict(self, clause: &nodes::OnConflictClause) -> Result<OnConflict> {
        let target = clause
            .infer()
            .map(|infer| self.conflict_target(infer))
            .transpose()?;
        if clause.action == OnConflictAction::ONCONFLICT_NOTHING {
            return Ok(OnConflict {
                target,
                action: ConflictAction::Nothing,
            });
        }
        if target.is_none() {
            bail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            );
        }
        let assignments = self.assignments(clause.target_list())?;
        let filter = self.optional(clause.where_clause())?;
        Ok(OnConflict {
            target,
            action: ConflictAction::Update {
                assignments,
                filter,
            },
        })
    }

    fn conflict_target(self, infer: &nodes::InferClause) -> Result<ConflictTarget> {
        if let Some(constraint) = infer.conname() {
            return Ok(ConflictTarget::Constraint(constraint.to_owned()));
        }
        let keys = each(infer.index_elems(), |key| {
            let key = index_key(expect_node!(IndexElem, key), self)?;
            if key.descending || key.nulls_first.is_some() {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "an ordering is not allowed in ON CONFLICT clause"
                );
            }
            let plain = key.collation.is_none() && key.operator_class.is_none();
            refuse_if(!plain, "a collation or an operator class in ON CONFLICT")?;
            Ok(key.expr)
        })?;
        Ok(ConflictTarget::Index {
            keys,
            filter: self.optional(infer.where_clause())?,
        })
    }

    fn update(self, update: &nodes::UpdateStmt) -> Result<Box<Update>> {
        Ok(Box::new(Update {
            with: self.with(update.with_clause())?,
            table: target_table(update.relation())?,
            assignments: self.assignments(update.target_list())?,
            from: self.sources(update.from_clause())?,
            filter: self.optional(update.where_clause())?,
            returning: self.returning(update.returning_clause())?,
        }))
    }

    fn delete(self, delete: &nodes::DeleteStmt) -> Result<Box<Delete>> {
        Ok(Box::new(Delete {
            with: self.with(delete.with_clause())?,
            table: target_table(delete.relation())?,
            using: self.sources(delete.using_clause())?,
            filter: self.optional(delete.where_clause())?,
            returning: self.returning(delete.returning_clause())?,
        }))
    }

    fn merge(self, merge: &nodes::MergeStmt) -> Result<Box<Merge>> {
        refuse_if(merge.returning_clause().is_some(), "RETURNING in MERGE")?;
        if merge.with_clause().is_some_and(|with| with.recursive) {
            bail!(
                SYNTAX_ERROR,
                "WITH RECURSIVE is not supported for MERGE statement"
            );
        }
        Ok(Box::new(Merge {
            with: self.with(merge.with_clause())?,
            table: target_table(merge.relation())?,
            source: self.source(merge.source_relation())?,
            condition: self.expression(merge.join_condition())?,
            clauses: each(merge.merge_when_clauses(), |clause| {
                self.merge_clause(clause)
            })?,
        }))
    }

    fn merge_clause(self, clause: &nodes::MergeWhenClause) -> Result<MergeClause> {
        refuse_if(
            clause.match_kind == MergeMatchKind::MERGE_WHEN_NOT_MATCHED_BY_SOURCE,
            "NOT MATCHED BY SOURCE",
        )?;
        let action = match clause.command_type {
            CmdType::CMD_NOTHING => MergeAction::Nothing,
            CmdType::CMD_DELETE => MergeAction::Delete,
            CmdType::CMD_UPDATE => {
                MergeAction::Update(self.assignments(result_targets(clause.target_list())?)?)
            }
            CmdType::CMD_INSERT => MergeAction::Insert {
                columns: self.target_columns(clause.target_list())?,
                overriding: overriding(clause.override_),
                values: self.expressions(clause.values())?,
            },
            _ => return Err(unexpected()),
        };
        let matched = clause.match_kind == MergeMatchKind::MERGE_WHEN_MATCHED;
        Ok(MergeClause {
            matched,
            condition: self.optional(clause.condition())?,
            action,
        })
    }

    /// The grammar repeats the right side of `(a, b) = ..` for each column.
    fn assignments<'a>(
        self,
        targets: impl IntoIterator<Item = &'a nodes::ResTarget>,
    ) -> Result<Vec<Assignment>> {
        let mut assignments = Vec::new();
        for target in targets {
            let column = self.target_column(target)?;
            let Node::MultiAssignRef(member) = target.val() else {
                assignments.push(Assignment::Column(column, self.expression(target.val())?));
                continue;
            };
            match (member.source(), assignments.last_mut()) {
                (Node::RowExpr(row), _) => {
                    super::refuse_if(
                        row.args().iter().any(is_star),
                        "\"*\" in the ROW of a multiple-column UPDATE",
                    )?;
                    if row.args().len() != member.ncolumns as usize {
                        bail!(
                            SYNTAX_ERROR,
                            "number of columns does not match number of values"
                        );
                    }
                    let value = required(row.args().get(member.colno as usize - 1))?;
                    assignments.push(Assignment::Column(column, self.expression(value)?));
                }
                (_, Some(Assignment::Subquery(columns, _))) if member.colno > 1 => {
                    columns.push(column)
                }
                (Node::SubLink(link), _) if link.sub_link_type == SubLinkType::EXPR_SUBLINK => {
                    assignments.push(Assignment::Subquery(
                        vec![column],
                        self.query_node(link.subselect())?,
                    ));
                }
                _ => bail!(
                    FEATURE_NOT_SUPPORTED,
                    "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"
                ),
            }
        }
        Ok(assignments)
    }

    fn target_columns(self, targets: &NodeList) -> Result<Vec<TargetColumn>> {
        each(result_targets(targets)?, |target| {
            self.target_column(target)
        })
    }

    fn target_column(self, target: &nodes::ResTarget) -> Result<TargetColumn> {
        let (mut fields, mut subscripts) = (Vec::new(), Vec::new());
        for step in target.indirection() {
            match step {
                Node::A_Indices(indices) => subscripts.push(self.subscript(indices)?),
                Node::String(field) if subscripts.is_empty() => fields.push(text(field.sval())),
                _ => return Err(Error::unsupported("assigning to this part of a column")),
            }
        }
        Ok(TargetColumn {
            name: text(target.name()),
            fields,
            subscripts,
            position: position(target.location),
        })
    }

    fn returning(self, clause: Option<&nodes::ReturningClause>) -> Result<Vec<Target>> {
        let Some(clause) = clause else {
            return Ok(Vec::new());
        };
        refuse_if(!clause.options().is_empty(), "RETURNING WITH")?;
        each(result_targets(clause.exprs())?, |target| {
            self.target(target)
        })
    }
}

fn result_targets(targets: &NodeList) -> Result<Vec<&nodes::ResTarget>> {
    each(targets, |target| Ok(expect_node!(ResTarget, target)))
}

fn target_table(table: Option<&nodes::RangeVar>) -> Result<TargetTable> {
    let alias = required(table)?
        .alias()
        .map(|alias| text(alias.aliasname()));
    Ok(TargetTable {
        name: relation_with_only(table)?,
        alias,
    })
}

fn overriding(kind: OverridingKind::Type) -> Option<Overriding> {
    match kind {
        OverridingKind::OVERRIDING_SYSTEM_VALUE => Some(Overriding::System),
        OverridingKind::OVERRIDING_USER_VALUE => Some(Overriding::User),
        _ => None,
    }
}

/// Whether this is `relation.*`.
fn is_star(node: Node) -> bool {
    matches!(node, Node::ColumnRef(column) if column.fields().iter().any(|part| matches!(part, Node::A_Star(_))))
}

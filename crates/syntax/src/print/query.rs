//! Prints queries. Each clause starts a line, indented so that its keyword ends where `SELECT` does.

use super::{Brackets, Printer, QUERY_INDENT};
use crate::ast::*;

impl Printer {
    /// Starts a clause of the query that is being printed.
    pub(super) fn clause(&mut self, offset: usize, keywords: &str) {
        self.new_line(self.indent.saturating_sub(QUERY_INDENT) + offset);
        self.put(keywords);
    }

    pub(super) fn optional_clause(&mut self, offset: usize, keywords: &str, expr: &Option<Expr>) {
        if let Some(expr) = expr {
            self.clause(offset, keywords);
            self.expression(expr);
        }
    }

    pub(super) fn subquery(&mut self, query: &Query) {
        self.bracketed_if(true, |printer| printer.query(query));
    }

    pub(super) fn query(&mut self, query: &Query) {
        self.with(&query.with);
        match &query.body {
            QueryBody::Select(select) => self.select(select),
            QueryBody::Values(rows) => {
                self.put(" VALUES ");
                self.separated(rows, ", ", |printer, row| printer.expressions("(", row));
            }
            QueryBody::SetOperation {
                operator,
                all,
                operands,
            } => self.set_operation(*operator, *all, operands),
        }
        self.indent += QUERY_INDENT;
        self.trailing_clauses(query);
        self.indent -= QUERY_INDENT;
    }

    fn trailing_clauses(&mut self, query: &Query) {
        if !query.order_by.is_empty() {
            self.clause(2, "ORDER BY ");
            self.order_by(&query.order_by);
        }
        self.optional_clause(1, "OFFSET ", &query.offset);
        if query.with_ties {
            self.optional_clause(1, "FETCH FIRST (", &query.limit);
            self.put(") ROWS WITH TIES");
        } else {
            self.optional_clause(1, "LIMIT ", &query.limit);
        }
        for locking in &query.locking {
            self.clause(
                1,
                [
                    "FOR KEY SHARE",
                    "FOR SHARE",
                    "FOR NO KEY UPDATE",
                    "FOR UPDATE",
                ][locking.strength as usize],
            );
            self.put_if(!locking.of.is_empty(), " OF ");
            self.separated(&locking.of, ", ", Self::name);
            self.put(["", " SKIP LOCKED", " NOWAIT"][locking.wait as usize]);
        }
    }

    pub(super) fn with(&mut self, with: &Option<With>) {
        let Some(with) = with else { return };
        self.put(if with.recursive {
            " WITH RECURSIVE "
        } else {
            " WITH "
        });
        self.indent += QUERY_INDENT;
        self.separated(&with.tables, ", ", |printer, table| {
            printer.identifier(&table.name);
            printer.identifiers("(", &table.columns);
            printer.put(match table.materialized {
                None => " AS (",
                Some(true) => " AS MATERIALIZED (",
                Some(false) => " AS NOT MATERIALIZED (",
            });
            printer.new_line(printer.indent);
            printer.data_statement(&table.statement);
            printer.new_line(printer.indent);
            printer.put(")");
            printer.search_and_cycle(table);
        });
        self.indent -= QUERY_INDENT;
        self.new_line(self.indent);
    }

    fn search_and_cycle(&mut self, table: &CommonTable) {
        if let Some(search) = &table.search {
            self.put(if search.breadth_first {
                " SEARCH BREADTH FIRST BY "
            } else {
                " SEARCH DEPTH FIRST BY "
            });
            self.separated(&search.columns, ", ", |printer, name| {
                printer.identifier(name)
            });
            self.put(" SET ");
            self.identifier(&search.sequence);
        }
        let Some(cycle) = &table.cycle else { return };
        self.put(" CYCLE ");
        self.separated(&cycle.columns, ", ", |printer, name| {
            printer.identifier(name)
        });
        self.put(" SET ");
        self.identifier(&cycle.mark);
        let usual = [true, false].map(|flag| Expr::literal(Literal::Boolean(flag)));
        for (word, value) in [(" TO ", &cycle.marked), (" DEFAULT ", &cycle.unmarked)] {
            if [&cycle.marked, &cycle.unmarked] != usual.each_ref() {
                self.put(word);
                // Only a constant may stand here, so a cast is written as in `date '2020-01-01'`.
                let constant = if let Expr::Cast { operand, target } = value {
                    self.type_name(target);
                    self.put(" ");
                    operand
                } else {
                    value
                };
                self.expression(constant);
            }
        }
        self.put(" USING ");
        self.identifier(&cycle.path);
    }

    fn set_operation(&mut self, operator: SetOperator, all: bool, operands: &[Query]) {
        for (index, operand) in operands.iter().enumerate() {
            if index > 0 {
                self.new_line(self.indent);
                self.put(["UNION", "INTERSECT", "EXCEPT"][operator as usize]);
                self.put_if(all, " ALL");
                self.new_line(self.indent);
            }
            let Query {
                with,
                body,
                order_by,
                limit,
                offset,
                locking,
                ..
            } = operand;
            let is_plain =
                with.is_none() && order_by.is_empty() && limit.is_none() && offset.is_none();
            let is_plain =
                is_plain && locking.is_empty() && !matches!(body, QueryBody::SetOperation { .. });
            self.bracketed_if(!is_plain, |printer| printer.query(operand));
        }
    }

    fn select(&mut self, select: &Select) {
        self.indent += QUERY_INDENT;
        self.put(" SELECT");
        match &select.distinct {
            Distinct::No => {}
            Distinct::Rows => self.put(" DISTINCT"),
            Distinct::On(keys) => self.expressions(" DISTINCT ON (", keys),
        }
        self.targets(&select.targets);
        self.sources("FROM ", &select.from);
        self.optional_clause(2, "WHERE ", &select.filter);
        if !select.group_by.is_empty() {
            self.clause(
                2,
                if select.group_distinct {
                    "GROUP BY DISTINCT "
                } else {
                    "GROUP BY "
                },
            );
            self.separated(&select.group_by, ", ", Self::group_by);
        }
        self.optional_clause(1, "HAVING ", &select.having);
        if !select.windows.is_empty() {
            self.clause(2, "WINDOW ");
            self.separated(&select.windows, ", ", |printer, (name, window)| {
                printer.identifier(name);
                printer.put(" AS ");
                printer.window(window);
            });
        }
        self.indent -= QUERY_INDENT;
    }

    pub(super) fn targets(&mut self, targets: &[Target]) {
        for (index, target) in targets.iter().enumerate() {
            self.put(if index > 0 { "," } else { " " });
            // CASE starts a line by itself.
            if index > 0 && !matches!(target.expr, Expr::Case { .. }) {
                self.clause(4, "");
            }
            self.expression(&target.expr);
            if let Some(alias) = &target.alias {
                self.put(" AS ");
                self.identifier(alias);
            }
        }
    }

    fn group_by(&mut self, entry: &GroupBy) {
        match entry {
            GroupBy::Expr(expr) => self.grouping_key(expr),
            GroupBy::Empty => self.put("()"),
            GroupBy::Rollup(keys) => self.enclosed("ROLLUP(", keys, Self::grouping_key),
            GroupBy::Cube(keys) => self.enclosed("CUBE(", keys, Self::grouping_key),
            GroupBy::Sets(sets) => self.enclosed("GROUPING SETS (", sets, Self::group_by),
        }
    }

    /// Only without the word ROW does a row stand for its members.
    fn grouping_key(&mut self, key: &Expr) {
        match key {
            Expr::Row(members) if members.len() > 1 => self.expressions("(", members),
            key => self.expression(key),
        }
    }

    pub(super) fn order_by(&mut self, entries: &[OrderBy]) {
        self.separated(entries, ", ", |printer, entry| {
            printer.expression(&entry.expr);
            printer.put_if(entry.descending, " DESC");
            entry.nulls_first.iter().for_each(|first| {
                printer.put(if *first {
                    " NULLS FIRST"
                } else {
                    " NULLS LAST"
                })
            });
        });
    }

    pub(super) fn sources(&mut self, keyword: &str, sources: &[FromItem]) {
        for (index, source) in sources.iter().enumerate() {
            self.put_if(index > 0, ",");
            if index > 0 {
                self.clause(4, "")
            } else {
                self.clause(3, keyword)
            }
            self.source(source);
        }
    }

    pub(super) fn source(&mut self, source: &FromItem) {
        match source {
            FromItem::Table { name, alias } => {
                self.name(name);
                self.alias(alias);
            }
            FromItem::Subquery {
                query,
                lateral,
                alias,
            } => {
                self.put_if(*lateral, "LATERAL ");
                self.subquery(query);
                self.alias(alias);
            }
            FromItem::Functions {
                functions,
                lateral,
                ordinality,
                alias,
            } => {
                self.put_if(*lateral, "LATERAL ");
                match &functions[..] {
                    [only] if only.columns.is_empty() => self.source_function(only),
                    _ => self.enclosed("ROWS FROM(", functions, Self::source_function),
                }
                self.put_if(*ordinality, " WITH ORDINALITY");
                self.alias(alias);
            }
            FromItem::Join(join) => {
                let bracketed = self.brackets == Brackets::All || join.alias.is_some();
                self.bracketed_if(bracketed, |printer| printer.join(join));
                self.alias(&join.alias);
            }
        }
    }

    fn source_function(&mut self, function: &FromFunction) {
        if let Expr::Cast { operand, target } = &function.call {
            self.put("CAST(");
            self.expression(operand);
            self.put(&format!(" AS {target})"));
        } else {
            self.expression(&function.call);
        }
        if !function.columns.is_empty() {
            self.enclosed(" AS (", &function.columns, |printer, (name, ty)| {
                printer.identifier(name);
                printer.put(&format!(" {ty}"));
            });
        }
    }

    fn join(&mut self, join: &Join) {
        self.source(&join.left);
        self.clause(
            5,
            if join.condition == JoinCondition::Natural {
                "NATURAL "
            } else {
                ""
            },
        );
        self.put_if(join.condition == JoinCondition::Cross, "CROSS ");
        self.put(["JOIN ", "LEFT JOIN ", "RIGHT JOIN ", "FULL JOIN "][join.kind as usize]);
        let is_bare_join = matches!(&join.right, FromItem::Join(right) if right.alias.is_none());
        self.bracketed_if(
            is_bare_join && self.brackets == Brackets::Needed,
            |printer| printer.source(&join.right),
        );
        match &join.condition {
            JoinCondition::On(condition) => {
                self.put(" ON ");
                self.bracketed_if(self.brackets == Brackets::All, |printer| {
                    printer.expression(condition)
                });
            }
            JoinCondition::Using { columns, alias } => {
                self.identifiers(" USING (", columns);
                self.put_if(alias.is_some(), " AS ");
                alias.iter().for_each(|alias| self.identifier(alias));
            }
            JoinCondition::Cross | JoinCondition::Natural => {}
        }
    }

    fn alias(&mut self, alias: &Option<Alias>) {
        if let Some(alias) = alias {
            self.put(" ");
            self.identifier(&alias.name);
            self.identifiers("(", &alias.columns);
        }
    }
}

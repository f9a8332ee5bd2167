//! EXPLAIN. Steps go by PostgreSQL's names where it has the like, so that people and tools can read the result.

mod expression;

use std::fmt::Write as _;
use std::time::Duration;

use siding_values::{Expr, ExprKind, Json, quote_identifier};

use crate::execute::Measurements;
use crate::plan::{Access, IndexRange, Join, JoinKind, KeyValues, Node, Plan, Scan, SortKey, Step};
use crate::planner::key_expression;
use expression::Printer;

/// The options of EXPLAIN.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExplainOptions {
    pub analyze: bool,
    pub verbose: bool,
    pub costs: bool,
    /// With `analyze`: say how many keys were read.
    pub buffers: bool,
    pub timing: bool,
    pub summary: bool,
    pub json: bool,
}

/// One step, as it is shown.
#[derive(Default)]
struct Entry {
    /// The name of the subquery or WITH query that this is the top of.
    label: Option<String>,
    kind: String,
    /// What follows the kind in text, and what JSON says in its place.
    subject: String,
    names: Vec<(&'static str, String)>,
    figures: String,
    numbers: Vec<(&'static str, String)>,
    details: Vec<(&'static str, String)>,
    counts: Vec<(&'static str, u64)>,
    children: Vec<Entry>,
}

pub struct Explainer<'a> {
    pub plan: &'a Plan,
    pub context: &'a dyn siding_values::Context,
    pub options: ExplainOptions,
    pub measurements: Option<&'a Measurements>,
}

impl Explainer<'_> {
    /// `times` are the named durations of the summary, and `counts` are of the whole statement.
    pub fn lines(&self, times: &[(&str, Duration)], counts: &[(&'static str, u64)]) -> Vec<String> {
        let printer = Printer::new(self.plan, self.context);
        let mut root = self.entry(&self.plan.root, &printer);
        if self.options.verbose && !self.plan.outputs.is_empty() {
            root.details
                .insert(0, ("Output", printer.list(&self.plan.outputs)));
        }
        root.counts
            .extend(counts.iter().filter(|_| self.options.buffers));
        let tables = self
            .plan
            .common_tables
            .iter()
            .flatten()
            .map(|table| (format!("CTE {}", table.name), &table.node));
        let subqueries = (1..)
            .zip(&self.plan.subqueries)
            .filter_map(|(number, it)| Some((format!("SubPlan {number}"), &it.as_ref()?.node)));
        root.children
            .extend(tables.chain(subqueries).map(|(label, node)| Entry {
                label: Some(label),
                ..self.entry(node, &printer)
            }));

        let times = times
            .iter()
            .filter(|_| self.options.summary)
            .map(|(name, time)| (name, milliseconds(*time, 1)));
        if self.options.json {
            let times: String = times
                .map(|(name, time)| format!(",\n    \"{name}\": {time}"))
                .collect();
            return vec![format!(
                "[\n  {{\n    \"Plan\": {}{times}\n  }}\n]",
                root.json(4)
            )];
        }
        let mut lines = Vec::new();
        root.text(0, &mut lines);
        lines.extend(times.map(|(name, time)| format!("{name}: {time} ms")));
        lines
    }

    fn entry(&self, node: &Node, printer: &Printer) -> Entry {
        // As in PostgreSQL, a filter is a property of the step below it, and computing columns is not worth a line.
        let mut entry = match &node.step {
            Step::Restart(_) | Step::Project(_) | Step::Fetch(_) => {
                self.entry(&node.inputs[0], printer)
            }
            Step::Filter(conditions) | Step::Gate(conditions) => {
                let mut entry = self.entry(&node.inputs[0], printer);
                let name = if matches!(node.step, Step::Gate(_)) {
                    "One-Time Filter"
                } else {
                    "Filter"
                };
                match entry.details.iter_mut().find(|(known, _)| *known == name) {
                    Some((_, text)) => *text = format!("({text} AND {})", printer.all(conditions)),
                    None => entry.details.push((name, printer.all(conditions))),
                }
                if let Some([own, input]) = self
                    .measurements
                    .map(|all| [all.of(node), all.of(&node.inputs[0])])
                    && input.rows > own.rows
                {
                    const NAME: &str = "Rows Removed by Filter";
                    let removed = (input.rows - own.rows).div_ceil(own.loops.max(1));
                    match entry.counts.iter_mut().find(|(known, _)| *known == NAME) {
                        Some((_, count)) => *count += removed,
                        None => entry.counts.push((NAME, removed)),
                    }
                }
                entry
            }
            step => {
                let inputs = node
                    .inputs
                    .iter()
                    .filter(|input| !matches!((step, &input.step), (Step::Expand(_), Step::Unit)));
                Entry {
                    children: inputs.map(|input| self.entry(input, printer)).collect(),
                    ..describe(node, printer)
                }
            }
        };
        self.add_figures(&mut entry, node);
        entry
    }

    fn add_figures(&self, entry: &mut Entry, node: &Node) {
        (entry.figures, entry.numbers) = Default::default();
        if self.options.costs {
            let [startup, total] =
                [node.estimate.startup, node.estimate.total].map(|cost| format!("{cost:.2}"));
            let rows = format!("{:.0}", node.estimate.rows);
            entry.figures = format!("  (cost={startup}..{total} rows={rows} width=0)");
            entry.numbers = vec![
                ("Startup Cost", startup),
                ("Total Cost", total),
                ("Plan Rows", rows),
                ("Plan Width", "0".into()),
            ];
        }
        let Some(measured) = self.measurements.map(|all| all.of(node)) else {
            return;
        };
        let loops = measured.loops.max(1);
        let [startup, total] =
            [measured.startup, measured.total].map(|time| milliseconds(time, loops));
        let rows = (measured.rows + loops / 2) / loops;
        let time = if self.options.timing {
            format!("time={startup}..{total} ")
        } else {
            String::new()
        };
        entry.figures += &match measured.loops {
            0 => " (never executed)".to_owned(),
            _ => format!(" (actual {time}rows={rows} loops={loops})"),
        };
        if self.options.timing {
            entry.numbers.extend([
                ("Actual Startup Time", startup),
                ("Actual Total Time", total),
            ]);
        }
        entry.numbers.extend([
            ("Actual Rows", rows.to_string()),
            ("Actual Loops", measured.loops.to_string()),
        ]);
    }
}

fn milliseconds(time: Duration, loops: u64) -> String {
    format!("{:.3}", time.as_secs_f64() * 1000.0 / loops as f64)
}

impl Entry {
    fn new(kind: impl Into<String>) -> Self {
        Self {
            kind: kind.into(),
            ..Self::default()
        }
    }

    fn on(mut self, relation: &str, alias: &str) -> Self {
        self.subject += &format!(" on {}", quote_identifier(relation));
        if alias != relation {
            self.subject += &format!(" {}", quote_identifier(alias));
        }
        self.names.extend([
            ("Relation Name", relation.to_owned()),
            ("Alias", alias.to_owned()),
        ]);
        self
    }

    fn with(mut self, name: &'static str, detail: String) -> Self {
        self.details
            .extend((!detail.is_empty()).then_some((name, detail)));
        self
    }

    fn text(&self, mut indent: usize, lines: &mut Vec<String>) {
        if let Some(label) = &self.label {
            lines.push(format!("{:indent$}{label}", ""));
            indent += 2;
        }
        let arrow = if indent == 0 { "" } else { "->  " };
        lines.push(format!(
            "{:indent$}{arrow}{}{}{}",
            "", self.kind, self.subject, self.figures
        ));
        indent += arrow.len() + 2;
        lines.extend(
            self.details
                .iter()
                .map(|(name, detail)| format!("{:indent$}{name}: {detail}", "")),
        );
        lines.extend(
            self.counts
                .iter()
                .map(|(name, count)| format!("{:indent$}{name}: {count}", "")),
        );
        self.children
            .iter()
            .for_each(|child| child.text(indent, lines));
    }

    fn json(&self, indent: usize) -> String {
        let quoted = |text: &String| Json::String(text.into()).to_string();
        let mut members = match self.kind.as_str() {
            "Insert" | "Update" | "Delete" | "Merge" => {
                vec![
                    ("Node Type", "\"ModifyTable\"".into()),
                    ("Operation", quoted(&self.kind)),
                ]
            }
            _ => vec![("Node Type", quoted(&self.kind))],
        };
        members.extend(
            self.label
                .iter()
                .map(|label| ("Subplan Name", quoted(label))),
        );
        members.extend(self.names.iter().map(|(name, text)| (*name, quoted(text))));
        members.extend(self.numbers.iter().cloned());
        members.extend(
            self.details
                .iter()
                .map(|(name, text)| (*name, quoted(text))),
        );
        members.extend(
            self.counts
                .iter()
                .map(|(name, count)| (*name, count.to_string())),
        );
        if !self.children.is_empty() {
            let children = self
                .children
                .iter()
                .map(|child| format!("\n{:1$}{2}", "", indent + 4, child.json(indent + 4)));
            members.push((
                "Plans",
                format!(
                    "[{}\n{:indent$}  ]",
                    children.collect::<Vec<_>>().join(","),
                    ""
                ),
            ));
        }
        let mut text = String::from("{");
        for (index, (name, value)) in members.into_iter().enumerate() {
            let _ = write!(
                text,
                "{}\n{:indent$}  \"{name}\": {value}",
                if index > 0 { "," } else { "" },
                ""
            );
        }
        format!("{text}\n{:indent$}}}", "")
    }
}

fn describe(node: &Node, printer: &Printer) -> Entry {
    match &node.step {
        Step::Unit
        | Step::Filter(_)
        | Step::Gate(_)
        | Step::Restart(_)
        | Step::Project(_)
        | Step::Fetch(_) => Entry::new("Result"),
        Step::Gather(_) => Entry::new("Gather"),
        Step::Scan(scan) => describe_scan(scan, printer).on(&scan.slots.table.name, &scan.alias),
        Step::Virtual(scan) if matches!(scan.access, Access::Rows(_)) => {
            Entry::new("Index Scan").on(&scan.relation.name, &scan.alias)
        }
        Step::Virtual(scan) => Entry::new("Seq Scan").on(&scan.relation.name, &scan.alias),
        Step::Values(_) => Entry::new("Values Scan").on("*VALUES*", "*VALUES*"),
        Step::Common(scan) => Entry::new("CTE Scan").on(&scan.name, &scan.name),
        Step::Work { name, .. } => Entry::new("WorkTable Scan").on(name, name),
        Step::Expand(expand) => Entry::new(if matches!(node.inputs[0].step, Step::Unit) {
            "Function Scan"
        } else {
            "ProjectSet"
        })
        .with(
            "Function Call",
            printer.list(expand.calls.iter().map(|call| &call.call)),
        ),
        Step::Join(join) => describe_join(join, printer),
        Step::Aggregate(aggregate) => {
            Entry::new(match (aggregate.keys.is_empty(), aggregate.adjacent) {
                (true, _) => "Aggregate",
                (false, true) => "GroupAggregate",
                (false, false) => "HashAggregate",
            })
            .with(
                "Group Key",
                printer.list(aggregate.keys.iter().map(|(_, key)| key)),
            )
        }
        Step::Window(_) => Entry::new("WindowAgg"),
        Step::Sort(sort) => Entry::new(if sort.presorted > 0 {
            "Incremental Sort"
        } else {
            "Sort"
        })
        .with(
            "Sort Key",
            sort.keys
                .iter()
                .map(|key| describe_key(key, printer))
                .collect::<Vec<_>>()
                .join(", "),
        )
        .with(
            "Presorted Key",
            printer.list(sort.keys[..sort.presorted].iter().map(|key| &key.expr)),
        ),
        Step::Distinct { keys, .. } => Entry::new("Unique").with("Group Key", printer.list(keys)),
        Step::Limit(_) => Entry::new("Limit"),
        Step::Append => Entry::new("Append"),
        Step::Compare { intersect, all, .. } => Entry::new(format!(
            "HashSetOp {}{}",
            if *intersect { "Intersect" } else { "Except" },
            if *all { " All" } else { "" }
        )),
        Step::Recursive { .. } => Entry::new("Recursive Union"),
        Step::Lock(_) => Entry::new("LockRows"),
        Step::Write(write) => {
            Entry::new(format!("{:?}", write.command)).on(write.target.name(), write.target.name())
        }
    }
}

fn describe_key(key: &SortKey, printer: &Printer) -> String {
    let nulls = match (key.order.descending, key.order.nulls_first) {
        (true, false) => " NULLS LAST",
        (false, true) => " NULLS FIRST",
        _ => "",
    };
    format!(
        "{}{}{nulls}",
        printer.print(&key.expr),
        if key.order.descending { " DESC" } else { "" }
    )
}

fn describe_join(join: &Join, printer: &Printer) -> Entry {
    let keys = join.hash.iter().flatten();
    let keys: Vec<String> = keys
        .map(|(left, right)| format!("({} = {})", printer.print(left), printer.print(right)))
        .collect();
    let (method, label) = if join.is_merge {
        ("Merge", "Merge Cond")
    } else {
        ("Hash", "Hash Cond")
    };
    let side = match join.kind {
        JoinKind::RightSemi => "Right Semi".to_owned(),
        JoinKind::RightAnti => "Right Anti".to_owned(),
        kind => format!("{kind:?}"),
    };
    let kind = match (keys.is_empty(), join.kind) {
        (true, JoinKind::Inner) => "Nested Loop".to_owned(),
        (false, JoinKind::Inner) => format!("{method} Join"),
        (true, _) => format!("Nested Loop {side} Join"),
        (false, _) => format!("{method} {side} Join"),
    };
    Entry::new(kind)
        .with(label, expression::joined(keys, " AND "))
        .with("Join Filter", printer.all(&join.conditions))
}

fn describe_scan(scan: &Scan, printer: &Printer) -> Entry {
    let (ranges, backwards) = match &scan.access {
        Access::Full => return Entry::new("Seq Scan"),
        Access::Rows(ids) => {
            let id = Expr::new(
                ExprKind::Column(scan.slots.row_id()),
                siding_values::Type::UUID,
            );
            return Entry::new("Row Id Scan").with(
                "Row Id Cond",
                describe_values(&printer.print(&id), ids, printer),
            );
        }
        Access::Search(search) => {
            let mut names =
                Vec::from_iter(search.probes().into_iter().map(|it| it.index.name.as_str()));
            names.dedup();
            return Entry::new("Bitmap Heap Scan").with("Indexes", names.join(", "));
        }
        Access::Index {
            ranges, backwards, ..
        } => (ranges, *backwards),
    };
    let mut names: Vec<&str> = ranges
        .iter()
        .map(|range| range.index.name.as_str())
        .collect();
    names.sort_unstable();
    names.dedup();
    let quoted: Vec<String> = names.iter().map(|name| quote_identifier(name)).collect();
    let conditions = ranges
        .iter()
        .map(|range| describe_range(scan, range, printer))
        .collect();
    Entry {
        subject: format!(
            "{} using {}",
            if backwards { " Backward" } else { "" },
            quoted.join(", ")
        ),
        names: vec![
            (
                "Scan Direction",
                if backwards { "Backward" } else { "Forward" }.to_owned(),
            ),
            ("Index Name", names.join(", ")),
        ],
        ..Entry::new("Index Scan")
    }
    .with("Index Cond", expression::joined(conditions, " OR "))
}

fn describe_range(scan: &Scan, range: &IndexRange, printer: &Printer) -> String {
    let key = |part: usize| {
        printer.print(&key_expression(
            &scan.slots.table,
            &range.index.keys[part],
            scan.slots.first,
        ))
    };
    let mut parts: Vec<String> = range
        .equal
        .iter()
        .enumerate()
        .map(|(part, values)| describe_values(&key(part), values, printer))
        .collect();
    for (bound, symbol) in [(&range.lower, ">"), (&range.upper, "<")] {
        let Some(bound) = bound else { continue };
        let equal = if bound.inclusive { "=" } else { "" };
        parts.push(format!(
            "({} {symbol}{equal} {})",
            key(range.equal.len()),
            printer.print(&bound.value)
        ));
    }
    if range.not_null && parts.len() == range.equal.len() {
        parts.push(format!("({} IS NOT NULL)", key(parts.len())));
    }
    expression::joined(parts, " AND ")
}

fn describe_values(key: &str, values: &KeyValues, printer: &Printer) -> String {
    match values {
        KeyValues::List(list) if list.len() == 1 => format!("({key} = {})", printer.list(list)),
        KeyValues::List(list) => format!("({key} IN ({}))", printer.list(list)),
        KeyValues::Array(array) => format!("({key} = ANY ({}))", printer.print(array)),
        KeyValues::Null => format!("({key} IS NULL)"),
    }
}

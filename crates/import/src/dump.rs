//! `pg_dump`'s text, as single statements that each know which object they are for.
//!
//! ```text
//! --
//! -- Name: defects defects_pkey; Type: CONSTRAINT; Schema: public; Owner: -
//! --
//!
//! ALTER TABLE ONLY public.defects ...;
//! ```

use siding_syntax::split_unquoted;

const HEADING: &str = "\n--\n-- Name: ";
const TYPE_LABEL: &str = "; Type: ";
const END: &str = "\n--\n-- PostgreSQL database dump complete";

#[derive(Clone, Copy)]
pub(crate) enum Section {
    BeforeRows,
    AfterRows,
}

impl Section {
    pub fn name(self) -> &'static str {
        match self {
            Self::BeforeRows => "pre-data",
            Self::AfterRows => "post-data",
        }
    }
}

#[derive(serde::Deserialize)]
pub(crate) struct Step {
    /// For people, and to find it by: see [`object`].
    pub object: String,
    pub sql: String,
    /// Whether the user asked for it, so that it cannot be left out.
    pub is_required: bool,
}

/// Such as `fk constraint public.readings readings_defect_fkey`.
pub(crate) fn object(kind: &str, schema: &str, name: &str) -> String {
    let schema = if schema == "-" {
        String::new()
    } else {
        format!("{schema}.")
    };
    format!("{} {schema}{name}", kind.to_lowercase())
}

/// Settings are left out. They are about tablespaces and the like, or are made by the import itself.
pub(crate) fn steps(dump: &str) -> Vec<Step> {
    let dump = dump.rsplit_once(END).map_or(dump, |(entries, _)| entries);
    let mut steps = Vec::new();
    for entry in split_unquoted(dump, HEADING).into_iter().skip(1) {
        let (heading, body) = entry.split_once('\n').unwrap_or((entry, ""));
        // The object's name stands before the type and the schema's after it, and either may have that label in it.
        let mut labels = heading.rmatch_indices(TYPE_LABEL).map(|(at, _)| at);
        let (name, rest) = labels
            .find(|at| heading[*at..].contains("; Schema: "))
            .map_or((heading, ""), |at| {
                (&heading[..at], &heading[at + TYPE_LABEL.len()..])
            });
        let (kind, rest) = rest.split_once("; Schema: ").unwrap_or((rest, "-"));
        let object = object(
            kind,
            rest.rsplit_once("; Owner: ")
                .map_or(rest, |(schema, _)| schema),
            name,
        );
        // What does not parse is sent whole, for the node to say why.
        let statements = siding_syntax::parse(body).map_or_else(
            |_| vec![body],
            |parsed| {
                // A grant by another than the owner stands between a SET and a RESET of the session's user.
                if kind == "ACL" && body.contains("\nSET SESSION AUTHORIZATION ") {
                    return vec![body];
                }
                parsed
                    .into_iter()
                    .map(|statement| &body[statement.span])
                    .collect()
            },
        );
        for sql in statements
            .into_iter()
            .map(without_comments)
            .filter(|sql| !sql.starts_with("SET ") || sql.starts_with("SET SESSION AUTHORIZATION "))
        {
            // A partitioned table becomes a plain one.
            let sql = match kind {
                "TABLE" => split_unquoted(sql, "\nPARTITION BY ")[0],
                _ => sql,
            };
            steps.push(Step {
                object: object.clone(),
                sql: sql.to_owned(),
                is_required: false,
            });
        }
    }
    steps
}

fn without_comments(sql: &str) -> &str {
    match sql.trim().strip_prefix("--") {
        Some(comment) => without_comments(comment.split_once('\n').map_or("", |(_, rest)| rest)),
        None => sql.trim(),
    }
}

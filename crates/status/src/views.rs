//! A report for people: the templates in `views/`, and the wording of numbers and times that they share.
//!
//! Names and errors come from peers, and rows from anybody. The page escapes all that it is given, and the text leaves out
//! control characters.

use std::sync::LazyLock;

use minijinja::{Environment, Value, context};
use serde::Serialize;

use crate::report::Report;
use crate::wording::duration;

pub(crate) const STYLE: &str = include_str!("views/page.css");
pub(crate) const SCRIPT: &str = include_str!("views/page.js");

static TEMPLATES: LazyLock<Environment> = LazyLock::new(|| {
    let mut templates = Environment::new();
    templates.set_trim_blocks(true);
    templates.set_lstrip_blocks(true);
    templates.add_filter("number", number);
    templates.add_filter("bytes", bytes);
    templates.add_filter("duration", duration);
    templates.add_filter("scopes", scopes);
    templates.add_filter("column", column);
    templates.add_filter("printable", printable);
    templates.add_filter("percent", |done: u64, total: u64| {
        (u128::from(done) * 100 / u128::from(total.max(1))) as u64
    });
    templates.add_function("query", |pairs: Value| {
        format!(
            "/?{}",
            serde_urlencoded::to_string(pairs).unwrap_or_default()
        )
    });
    for (name, source) in [
        ("page.html", include_str!("views/page.html")),
        ("text", include_str!("views/status.txt")),
    ] {
        templates
            .add_template(name, source)
            .expect("the templates are well formed");
    }
    templates
});

pub(crate) fn text(report: &Report) -> String {
    render("text", Value::from_serialize(report))
        .trim_end()
        .to_owned()
        + "\n"
}

/// `visit` has what belongs to one visitor: what was asked for, and the rows that the login may see.
pub(crate) fn page(report: &Report, visit: &impl Serialize) -> String {
    render(
        "page.html",
        context! { visit, ..Value::from_serialize(report) },
    )
}

fn render(name: &str, values: Value) -> String {
    let rendered = TEMPLATES
        .get_template(name)
        .and_then(|template| template.render(values));
    rendered.unwrap_or_else(|error| format!("this is a bug in Siding: {error}\n"))
}

fn number(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", self::number(thousands), number % 1000),
    }
}

fn bytes(bytes: u64) -> String {
    match [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")]
        .into_iter()
        .find(|(size, _)| bytes as f64 >= *size)
    {
        Some((size, unit)) => format!("{:.1} {unit}", bytes as f64 / size),
        None => format!("{bytes} B"),
    }
}

fn scopes(holds: String) -> String {
    match holds.as_str() {
        "everything" => holds,
        "" => "no scope".to_owned(),
        several if several.contains(", ") => format!("scopes {several}"),
        one => format!("scope {one}"),
    }
}

fn printable(text: String) -> String {
    text.chars()
        .filter(|character| !character.is_control())
        .collect()
}

fn column(text: String, width: usize) -> String {
    format!("{:width$}  ", printable(text))
}

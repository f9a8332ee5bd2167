//! Every link from one document to a file of the repository, or to a heading, leads somewhere.

use std::fs::read_to_string;
use std::path::Path;

use crate::files_under;

/// The lines of a page that are outside its fenced examples.
fn prose(page: &str) -> impl Iterator<Item = &str> {
    page.split("```").step_by(2).flat_map(str::lines)
}

/// The name by which a link refers to a heading.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase();
    let mut anchor = words.replace(' ', "-");
    anchor.retain(|it| it.is_alphanumeric() || it == '-' || it == '_');
    anchor
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, heading) = link.split_once('#').unwrap_or((link, ""));
    let target = match file {
        "" => from.to_owned(),
        file => from.with_file_name(file),
    };
    if heading.is_empty() {
        return target.exists();
    }
    let page = read_to_string(target).unwrap_or_default();
    prose(&page).any(|line| line.starts_with('#') && anchor(line) == heading)
}

#[test]
fn the_documents_links_lead_somewhere() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let places = [
        "README.md",
        "ARCHITECTURE.md",
        "CHANGELOG.md",
        "docs",
        "journal",
    ];
    let mut pages = places.map(|it| files_under(&root.join(it))).concat();
    pages.retain(|it| it.extension().is_some_and(|it| it == "md"));

    let mut count = 0;
    let mut broken = Vec::new();
    for path in pages {
        let page = read_to_string(&path).unwrap();
        for after_text in prose(&page).flat_map(|line| line.split("](").skip(1)) {
            let link = after_text.split(')').next().unwrap();
            count += 1;
            if !link.contains("://") && !leads_somewhere(&path, link) {
                let page = path.strip_prefix(&root).unwrap().display();
                broken.push(format!("{page}: {link}"));
            }
        }
    }
    assert!(count > 500, "only {count} links were found");
    assert!(broken.is_empty(), "broken links:\n{}", broken.join("\n"));
}

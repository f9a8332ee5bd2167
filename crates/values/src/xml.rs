//! `xml`, which is kept as the text that was given, and XPath.

use std::borrow::Cow;

use uppsala::dom::NodeKindTag;
use uppsala::{Document, NodeId, Parser, XPathEvaluator, XPathValue};

use crate::{Call, Context, Library, Result, Type, Value, bail, error};

/// The steps that one XPath may take. It cannot be cancelled on its way.
const VISITS_MAX: usize = 20_000_000;

/// What is inside the declaration, and what follows it.
fn split_declaration(text: &str) -> Option<(&str, &str)> {
    text.strip_prefix("<?xml")?
        .strip_prefix(char::is_whitespace)?
        .split_once("?>")
}

/// As PostgreSQL sends it: with no encoding, and with no declaration that says nothing else.
pub(crate) fn shown(text: &str) -> Cow<'_, str> {
    // PostgreSQL takes a byte order mark for text, which a prolog may not follow.
    let unmarked = text.strip_prefix('\u{feff}');
    let text = unmarked
        .filter(|it| it.starts_with("<?xml") || it.contains("<!DOCTYPE"))
        .unwrap_or(text);
    let Some((declaration, rest)) = split_declaration(text) else {
        return text.into();
    };
    let value = |name: &str| declaration.split_once(name)?.1.split(['"', '\'']).nth(1);
    match (value("version").unwrap_or("1.0"), value("standalone")) {
        ("1.0", None) => rest.strip_prefix('\n').unwrap_or(rest).into(),
        (version, None) => format!("<?xml version=\"{version}\"?>{rest}").into(),
        (version, Some(alone)) => {
            format!("<?xml version=\"{version}\" standalone=\"{alone}\"?>{rest}").into()
        }
    }
}

pub(crate) fn validate(text: &str, context: &dyn Context) -> Result<()> {
    let check = |text: &str| Parser::with_namespace_aware(false).parse(text).map(drop);
    let Err(cause) = check(text) else {
        return Ok(());
    };
    if context
        .search_setting("xmloption")
        .is_ok_and(|it| it == "document")
    {
        return Err(
            error!(INVALID_XML_DOCUMENT, "invalid XML document").with_detail(cause.to_string())
        );
    }
    let content = split_declaration(text).map_or(text, |(_, rest)| rest);
    check(&format!("<content>{content}</content>")).map_err(|_| {
        error!(INVALID_XML_CONTENT, "invalid XML content").with_detail(cause.to_string())
    })
}

pub(crate) fn declare(library: &mut Library) {
    for arguments in ["text, xml", "text, xml, text[]"] {
        library.scalar(&format!("xpath({arguments}) -> xml[]"), |call| {
            let (document, found) = evaluate(call)?;
            Ok(Value::array(match found {
                XPathValue::NodeSet(nodes) => {
                    let (mut texts, mut length) = (Vec::new(), 0);
                    for node in nodes {
                        let text = write_node(&document, node);
                        length += text.len();
                        crate::value::check_length(length)?;
                        texts.push(text);
                    }
                    texts
                }
                XPathValue::Boolean(truth) => vec![truth.to_string()],
                XPathValue::Number(number) => {
                    vec![Value::Float8(number).to_text(&Type::FLOAT8, call.context)]
                }
                XPathValue::String(text) => vec![escape(&text)],
            }))
        });
        library.scalar(&format!("xpath_exists({arguments}) -> bool"), |call| {
            let is_empty =
                matches!(evaluate(call)?.1, XPathValue::NodeSet(nodes) if nodes.is_empty());
            Ok((!is_empty).into())
        });
    }
}

fn evaluate<'a>(call: &Call<'a>) -> Result<(Document<'a>, XPathValue)> {
    let mut evaluator = XPathEvaluator::new().with_max_node_visits(VISITS_MAX);
    let names = if call.has(2) {
        call.array(2).elements()
    } else {
        &[]
    };
    for pair in names.chunks(2) {
        let (Some(prefix), Some(uri)) = (pair[0].as_str(), pair.get(1).and_then(Value::as_str))
        else {
            bail!(DATA_EXCEPTION, "invalid array for XML namespace mapping");
        };
        evaluator.add_namespace(prefix, uri);
    }
    let mut document = uppsala::parse(call.text(1)).map_err(|cause| {
        error!(INVALID_XML_DOCUMENT, "could not parse XML document").with_detail(cause.to_string())
    })?;
    document.prepare_xpath();
    let found = select(&evaluator, &document, document.root(), call.text(0), 0)?;
    Ok((document, found))
}

/// The library lacks paths of the form `(nodes)[n]/rest`, so those are taken in two steps.
fn select(
    evaluator: &XPathEvaluator,
    document: &Document,
    from: NodeId,
    path: &str,
    depth: u32,
) -> Result<XPathValue> {
    let cause = match evaluator.evaluate(document, from, path) {
        Ok(found) => return Ok(found),
        Err(cause) => cause.to_string(),
    };
    let Some((nodes, index, rest)) =
        split_position(path).filter(|_| depth < uppsala::xpath::DEFAULT_MAX_XPATH_DEPTH)
    else {
        if path.contains(")[") || path.contains(")/") {
            return Err(
                crate::Error::unsupported("this XPath filter expression").with_detail(cause)
            );
        }
        return Err(error!(DATA_EXCEPTION, "invalid XPath expression").with_detail(cause));
    };
    match select(evaluator, document, from, nodes, depth + 1)?
        .as_node_set()
        .get(index)
    {
        Some(node) => select(evaluator, document, *node, &format!(".{rest}"), depth + 1),
        None => Ok(XPathValue::NodeSet(Vec::new())),
    }
}

fn split_position(path: &str) -> Option<(&str, usize, &str)> {
    let (nodes, rest) = path.strip_prefix('(')?.rsplit_once(")[")?;
    let (position, rest) = rest.split_once(']')?;
    let index = position.parse::<usize>().ok()?.checked_sub(1)?;
    (rest.is_empty() || rest.starts_with('/') && !rest.contains(['|', ' ', '=', '<', '>', '+']))
        .then_some((nodes, index, rest))
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
        .replace('\r', "&#x0d;")
}

fn write_node(document: &Document, node: NodeId) -> String {
    match document.node_kind_tag_of(node) {
        Some(NodeKindTag::Text | NodeKindTag::Attribute) => {
            escape(&XPathValue::NodeSet(vec![node]).to_string_value(document))
        }
        Some(NodeKindTag::Element) => write_element(document, node),
        _ => document.node_to_xml(node),
    }
}

/// An element that stands alone declares the namespaces that it used to inherit.
fn write_element(document: &Document, top: NodeId) -> String {
    let declares = |node, prefix: &str| {
        let mut is_found = false;
        document.for_each_ns_decl(node, |declared, _| is_found |= declared == prefix);
        is_found
    };
    let mut inherited = Vec::new();
    for node in std::iter::once(top).chain(document.descendants(top)) {
        let Some((uri, prefix, _)) = document.element_qname_parts(node) else {
            continue;
        };
        let mut used = vec![(uri, prefix)];
        document.for_each_attribute_full(node, |uri, prefix, _, _| used.push((uri, prefix)));
        for (uri, prefix) in used {
            let mut path =
                std::iter::successors(Some(node), |it| document.parent(*it).filter(|_| *it != top));
            if let Some(uri) = uri
                && prefix != Some("xml")
                && !path.any(|it| declares(it, prefix.unwrap_or_default()))
            {
                let name = prefix.map_or("xmlns".to_owned(), |it| format!("xmlns:{it}"));
                let declaration = format!(" {name}=\"{}\"", escape(uri).replace('"', "&quot;"));
                if !inherited.contains(&declaration) {
                    inherited.push(declaration);
                }
            }
        }
    }
    let mut text = document.node_to_xml(top);
    text.insert_str(text.find([' ', '/', '>']).unwrap_or(0), &inherited.concat());
    text
}

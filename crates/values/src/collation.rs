//! ICU collations.
//!
//! A collation is a part of a type, as a length is, and a value of such a type is a [`Value::Collated`], which knows its order.
//! So sorts, groupings, index keys and constraints need not know of collations, and to change a column's is to change its type.
//! A type with none orders text by its bytes.

mod rules;

use std::cmp::Ordering;
use std::sync::{Arc, OnceLock};

pub use rules::CollationRules;

use crate::{Definition, Error, Expr, ExprKind, Result, Text, Type, Value, error, oid};

const FIRST_PREDEFINED_OID: u32 = 14_000;

/// The locales that have a collation `<locale>-x-icu`. Stored types have their OIDs, so only ever append to this.
const PREDEFINED: &str = "und af am ar az be bg bn bs ca cs cy da de el en eo es et eu fa fi fil fo fr ga gl gu he hi hr hu hy id is \
    it ja ka kk km kn ko ky lb lo lt lv mk ml mn mr ms mt my nb ne nl nn no pa pl pt ro ru se si sk sl sq sr sv sw ta te th tr uk ur \
    uz vi zh zu cs-CZ da-DK de-AT de-CH de-DE el-GR en-AU en-CA en-GB en-IE en-IN en-NZ en-US en-ZA es-ES es-MX et-EE fi-FI fr-BE fr-CA \
    fr-CH fr-FR hu-HU it-IT ja-JP ko-KR nb-NO nl-BE nl-NL pl-PL pt-BR pt-PT ro-RO ru-RU sk-SK sr-Latn sv-FI sv-SE tr-TR uk-UA zh-Hans zh-Hant";

/// A collation as a type carries it.
#[derive(Clone, Debug, PartialEq)]
pub struct Collation {
    pub oid: u32,
    pub rules: Arc<CollationRules>,
}

impl Collation {
    /// The OID and the locale of each that every database has.
    pub fn predefined() -> impl Iterator<Item = (u32, &'static str)> {
        (FIRST_PREDEFINED_OID..).zip(PREDEFINED.split_whitespace())
    }

    /// The one that operands of these types have between them; 42P22 if they have several.
    pub(crate) fn common<'a>(
        types: impl IntoIterator<Item = &'a Type>,
    ) -> Result<Option<&'a Self>> {
        let mut all = types.into_iter().filter_map(Type::collation);
        let first = all.next();
        if all.any(|other| Some(other) != first) {
            return Err(error!(
                INDETERMINATE_COLLATION,
                "could not determine which collation to use for string comparison"
            )
            .with_hint("Use the COLLATE clause to set the collation explicitly."));
        }
        Ok(first)
    }

    /// Fails for a function that looks for parts of a text, if texts with other bytes can be equal.
    pub(crate) fn check_function(&self, name: &str) -> Result<()> {
        const SEARCHING: &str = "~~ !~~ ~~* !~~* ~ !~ ~* !~* ^@ like position replace split_part starts_with string_to_array string_to_table strpos";
        if !self.rules.is_deterministic
            && (name.starts_with("regexp_") || SEARCHING.split(' ').any(|it| it == name))
        {
            return Err(Error::unsupported(format_args!(
                "{name} under a nondeterministic collation"
            )));
        }
        Ok(())
    }
}

impl Type {
    /// Looks through domains and arrays.
    #[inline]
    pub fn collation(&self) -> Option<&Collation> {
        match self.definition.as_deref()? {
            Definition::Collated(collation) => Some(collation),
            Definition::Array(element) => element.collation(),
            Definition::Domain(domain) => domain.base.collation(),
            _ => None,
        }
    }

    /// Whether values are equal only if their bytes are, as far as the collation goes.
    pub fn is_deterministic(&self) -> bool {
        self.collation().is_none_or(|it| it.rules.is_deterministic)
    }

    /// As [`Self::with_collation`], but a domain stays one. Its checks go on comparing as they did.
    pub fn inheriting(&self, collation: &Collation) -> Self {
        if !self.is_collatable() {
            return self.clone();
        }
        let Some(domain) = self.as_domain() else {
            return match self.element().filter(|it| it.as_domain().is_some()) {
                Some(element) => element
                    .inheriting(collation)
                    .array()
                    .expect("it has an array"),
                None => self.with_collation(Some(collation)),
            };
        };
        let mut domain = domain.clone();
        domain.base = domain.base.inheriting(collation);
        for (_, check) in &mut domain.checks {
            check.walk_mut(&mut |part| {
                if part.as_column().is_some() {
                    part.kind = ExprKind::Cast {
                        operand: Box::new(Expr::column(0, domain.base.clone())),
                        explicit: false,
                    };
                }
            });
        }
        Self::new_domain(domain)
    }

    /// Only strings and their arrays can have one, and other types stay as they are. A domain gives way to its base.
    pub fn with_collation(&self, collation: Option<&Collation>) -> Self {
        if self.collation() == collation {
            return self.clone();
        }
        let base = self.base();
        match (base.oid, base.element()) {
            (oid::TEXT | oid::VARCHAR | oid::BPCHAR | oid::NAME | oid::CITEXT, _) => Self {
                definition: collation.map(|it| Arc::new(Definition::Collated(it.clone()))),
                ..base.clone()
            },
            (_, Some(element)) if element.is_collatable() => element
                .with_collation(collation)
                .array()
                .expect("strings have arrays"),
            _ => self.clone(),
        }
    }
}

/// What does not count when texts of a type are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ignoring {
    Nothing,
    /// The trailing blanks of a `char(n)`.
    Padding,
    /// The case of a `citext`, which is that of ASCII under any collation.
    Case,
}

/// A text under a collation.
#[derive(Debug)]
pub struct CollatedText {
    pub(crate) text: Text,
    pub(crate) rules: Arc<CollationRules>,
    pub(crate) ignoring: Ignoring,
    /// In lower case, if that is how it is compared.
    folded: Option<Box<str>>,
    key: OnceLock<Vec<u8>>,
}

impl CollatedText {
    pub(crate) fn value(text: Text, rules: Arc<CollationRules>, ignoring: Ignoring) -> Value {
        Value::Collated(Arc::new(Self {
            folded: (ignoring == Ignoring::Case).then(|| text.to_ascii_lowercase().into()),
            text,
            rules,
            ignoring,
            key: OnceLock::new(),
        }))
    }

    /// Without the trailing blanks of a `char(n)`.
    pub fn unpadded(&self) -> &str {
        if self.ignoring == Ignoring::Padding {
            self.text.trim_end_matches(' ')
        } else {
            &self.text
        }
    }

    /// The form in which it is compared and hashed.
    pub(crate) fn compared(&self) -> &str {
        self.folded.as_deref().unwrap_or(self.unpadded())
    }

    /// ICU's sort key, and then what breaks a tie. Comparisons and index keys are both made of these, so they cannot disagree.
    pub(crate) fn sort_key(&self) -> (&[u8], &str) {
        let text = self.compared();
        let key = self.key.get_or_init(|| self.rules.sort_key(text));
        // The equality of `citext` heeds no collation.
        let breaks_ties = self.rules.is_deterministic || self.ignoring == Ignoring::Case;
        (key, if breaks_ties { text } else { "" })
    }

    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        if self.text == other.text {
            return Ordering::Equal;
        }
        self.sort_key().cmp(&other.sort_key())
    }
}

impl Value {
    /// Gives a text, or those of an array, this collation in place of any that it has.
    pub(crate) fn with_collation(self, collation: Option<&Collation>) -> Result<Self> {
        let (text, ignoring) = match self {
            Self::Text(text) => (text, Ignoring::Nothing),
            Self::Padded(text) => (Text::new(&text), Ignoring::Padding),
            Self::Caseless(text) => (Text::new(&text), Ignoring::Case),
            Self::Collated(collated) => (collated.text.clone(), collated.ignoring),
            Self::Array(array) => {
                return Ok(array
                    .map(|element| element.clone().with_collation(collation))?
                    .into());
            }
            other => return Ok(other),
        };
        Ok(match (collation, ignoring) {
            (Some(collation), _) => {
                CollatedText::value(text, Arc::clone(&collation.rules), ignoring)
            }
            (None, Ignoring::Padding) => Self::Padded(text.as_str().into()),
            (None, Ignoring::Case) => Self::Caseless(text.as_str().into()),
            (None, Ignoring::Nothing) => Self::Text(text),
        })
    }

    /// Makes what a function's body has returned a value of the call's type, whose collation the body knows nothing of.
    #[inline]
    pub(crate) fn into_result(self, ty: &Type, context: &dyn crate::Context) -> Result<Self> {
        match ty.collation() {
            None => Ok(self),
            collation => self.loaded(context)?.with_collation(collation),
        }
    }
}

//! The options of COPY, checked against one another.

use siding_syntax::ast::{NamedOption, OptionValue};
use siding_values::{Error, Result, bail};

use super::encoding::Encoding;
use crate::settings::parse_boolean;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// It must name the columns.
    Matching,
}

/// How rows are written as bytes. The lists have an entry for each copied column.
#[derive(Debug)]
pub struct Options {
    pub format: CopyFormat,
    pub header: Header,
    /// `None` for UTF-8.
    pub encoding: Option<Encoding>,
    pub delimiter: u8,
    pub null: String,
    pub quote: u8,
    pub escape: u8,
    pub force_quote: Vec<bool>,
    pub force_not_null: Vec<bool>,
    pub force_null: Vec<bool>,
}

impl Options {
    pub fn new(given: &[NamedOption], columns: &[String], reading: bool) -> Result<Self> {
        let format = match given
            .iter()
            .find(|option| option.name == "format")
            .map(text)
            .transpose()?
        {
            None | Some("text") => CopyFormat::Text,
            Some("csv") => CopyFormat::Csv,
            Some("binary") => CopyFormat::Binary,
            Some(other) => bail!(
                INVALID_PARAMETER_VALUE,
                "COPY format \"{other}\" not recognized"
            ),
        };
        let (csv, binary) = (format == CopyFormat::Csv, format == CopyFormat::Binary);
        let mut options = Self {
            format,
            header: Header::Absent,
            encoding: None,
            delimiter: if csv { b',' } else { b'\t' },
            null: if csv { "" } else { "\\N" }.to_owned(),
            quote: b'"',
            escape: 0,
            force_quote: vec![false; columns.len()],
            force_not_null: vec![false; columns.len()],
            force_null: vec![false; columns.len()],
        };
        for (index, option) in given.iter().enumerate() {
            let name = option.name.as_str();
            if given[..index].iter().any(|earlier| earlier.name == name) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            match name {
                // Freezing is about PostgreSQL's vacuum, and changes nothing that a later transaction sees.
                "format" | "freeze" => {}
                "delimiter" | "null" if binary => {
                    bail!(SYNTAX_ERROR, "cannot specify {name} in BINARY mode")
                }
                "header" => options.header = header(option, reading)?,
                "delimiter" => options.delimiter = one_byte(option)?,
                "null" => options.null = text(option)?.to_owned(),
                "quote" | "escape" | "force_quote" | "force_not_null" | "force_null" if !csv => {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "COPY {name} available only in CSV mode"
                    )
                }
                "quote" => options.quote = one_byte(option)?,
                "escape" => options.escape = one_byte(option)?,
                "force_quote" if !reading => options.force_quote = chosen(option, columns)?,
                "force_not_null" if reading => options.force_not_null = chosen(option, columns)?,
                "force_null" if reading => options.force_null = chosen(option, columns)?,
                "force_quote" | "force_not_null" | "force_null" => {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "COPY {name} is not available in this direction"
                    )
                }
                "encoding" if crate::settings::is_utf8(text(option)?) => {}
                "encoding" if binary => {
                    return Err(Error::unsupported("an encoding in BINARY mode"));
                }
                "encoding" => options.encoding = Some(Encoding::named(text(option)?)?),
                _ => bail!(SYNTAX_ERROR, "option \"{name}\" not recognized"),
            }
        }
        if options.escape == 0 {
            options.escape = options.quote;
        }
        options.check()?;
        Ok(options)
    }

    fn check(&self) -> Result<()> {
        let delimiter = self.delimiter;
        let starts_escape = matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        if matches!(delimiter, b'\r' | b'\n') || (self.format == CopyFormat::Text && starts_escape)
        {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY delimiter cannot be {:?}",
                char::from(delimiter)
            );
        } else if self.null.contains(['\r', '\n']) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY null representation cannot use newline or carriage return"
            );
        } else if self.format == CopyFormat::Csv && delimiter == self.quote {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY delimiter and quote must be different"
            );
        } else if self.null.as_bytes().contains(&delimiter) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "COPY delimiter must not appear in the NULL specification"
            );
        } else if self.format == CopyFormat::Binary && self.header != Header::Absent {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot specify HEADER in BINARY mode"
            );
        }
        Ok(())
    }
}

fn text(option: &NamedOption) -> Result<&str> {
    match &option.value {
        OptionValue::Text(text) => Ok(text),
        _ => bail!(SYNTAX_ERROR, "{} requires a parameter", option.name),
    }
}

fn one_byte(option: &NamedOption) -> Result<u8> {
    match text(option)?.as_bytes() {
        [byte] => Ok(*byte),
        _ => bail!(
            FEATURE_NOT_SUPPORTED,
            "COPY {} must be a single one-byte character",
            option.name
        ),
    }
}

fn header(option: &NamedOption, reading: bool) -> Result<Header> {
    if option.value == OptionValue::Absent {
        return Ok(Header::Present);
    }
    let value = text(option)?;
    match parse_boolean(value) {
        Some(true) => Ok(Header::Present),
        Some(false) => Ok(Header::Absent),
        None if !value.eq_ignore_ascii_case("match") => {
            bail!(SYNTAX_ERROR, "header requires a Boolean value or \"match\"")
        }
        None if reading => Ok(Header::Matching),
        None => bail!(
            FEATURE_NOT_SUPPORTED,
            "cannot use \"match\" with HEADER in COPY TO"
        ),
    }
}

fn chosen(option: &NamedOption, columns: &[String]) -> Result<Vec<bool>> {
    match &option.value {
        OptionValue::All => Ok(vec![true; columns.len()]),
        OptionValue::List(names) => match names.iter().find(|name| !columns.contains(name)) {
            Some(name) => bail!(
                INVALID_COLUMN_REFERENCE,
                "column \"{name}\" not referenced by COPY"
            ),
            None => Ok(columns
                .iter()
                .map(|column| names.contains(column))
                .collect()),
        },
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "argument to option \"{}\" must be a list of column names",
            option.name
        ),
    }
}

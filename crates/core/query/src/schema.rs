//! An index's definition: which keys it has, and their fields.

use std::borrow::Cow;

use cellmesh_crdt::{Blob, Position, hash_tag};
use cellmesh_types::Fields;
use itertools::Itertools;

use crate::Positions;
use crate::arguments::{Arguments, quoted, unsupported};
use crate::text::folded;
use crate::value::parse_number;

/// A term names its field in one byte.
const FIELDS_MAX: usize = 250;
/// Every query carries the definition to the cells that it asks.
const DEFINITION_BYTES_MAX: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FieldType {
    Tag,
    Numeric,
    Text,
    Geo,
}

impl FieldType {
    const ALL: [Self; 4] = [Self::Tag, Self::Numeric, Self::Text, Self::Geo];

    pub fn name(self) -> &'static str {
        match self {
            Self::Tag => "TAG",
            Self::Numeric => "NUMERIC",
            Self::Text => "TEXT",
            Self::Geo => "GEO",
        }
    }
}

#[derive(Debug)]
pub(crate) struct Field {
    /// A hash's field, or a path into a document.
    pub path: Blob,
    /// What queries call it.
    pub name: Blob,
    pub of_type: FieldType,
    pub separator: Option<u8>,
    pub is_case_sensitive: bool,
    pub is_sortable: bool,
    /// `UNF`: it sorts by its bytes.
    pub is_unfolded: bool,
    /// `NOINDEX`: it has no terms, so a query that only it could narrow goes over all records.
    pub lacks_terms: bool,
}

impl Field {
    fn parse(arguments: &mut Arguments, is_json: bool) -> Result<Self, String> {
        let path = arguments.value("SCHEMA")?;
        let name = if arguments.accept("AS") { arguments.value("AS")? } else { path };
        let of_type = arguments.keyword().and_then(|word| FieldType::ALL.into_iter().find(|it| it.name() == word));
        let lacks_type = || format!("ERR the field '{}' needs a type: TAG, NUMERIC, TEXT or GEO", quoted(name));
        let mut field = Self {
            path: path.into(),
            name: name.into(),
            of_type: of_type.ok_or_else(lacks_type)?,
            separator: (!is_json).then_some(b','),
            is_case_sensitive: false,
            is_sortable: false,
            is_unfolded: false,
            lacks_terms: false,
        };
        loop {
            let rest = arguments.0;
            match (arguments.keyword().as_deref(), field.of_type) {
                (Some("SORTABLE"), _) => field.is_sortable = true,
                (Some("UNF"), _) => field.is_unfolded = true,
                (Some("NOINDEX"), _) => field.lacks_terms = true,
                (Some("CASESENSITIVE"), FieldType::Tag) => field.is_case_sensitive = true,
                (Some("SEPARATOR"), FieldType::Tag) => match arguments.value("SEPARATOR")? {
                    [separator] if separator.is_ascii() => field.separator = Some(*separator),
                    _ => return Err("ERR SEPARATOR takes one ASCII character".into()),
                },
                // Nothing is ranked. A hash's next field may be called `weight`, too.
                (Some("WEIGHT"), FieldType::Text) if rest.get(1).is_some_and(|it| parse_number(it).is_some()) => {
                    arguments.value("WEIGHT")?;
                }
                (Some("NOSTEM"), FieldType::Text) | (Some("WITHSUFFIXTRIE"), FieldType::Tag | FieldType::Text) => {}
                (Some(option @ ("PHONETIC" | "INDEXEMPTY" | "INDEXMISSING")), _) => return Err(unsupported(option)),
                _ => {
                    arguments.0 = rest;
                    return Ok(field);
                }
            }
        }
    }

    /// A tag or a text as it is compared.
    pub fn normal<'a>(&self, text: &'a [u8]) -> Cow<'a, [u8]> {
        if self.is_case_sensitive { text.into() } else { folded(text) }
    }
}

/// What follows an index's name in `FT.CREATE`.
#[derive(Debug)]
pub struct Schema {
    definition: Blob,
    pub(crate) is_json: bool,
    prefixes: Vec<Blob>,
    pub(crate) fields: Vec<Field>,
    pub(crate) reader: Fields,
}

impl Schema {
    /// The error is a reply's text.
    pub fn parse(words: &[&[u8]]) -> Result<Self, String> {
        if words.iter().map(|word| word.len() + 1).sum::<usize>() > DEFINITION_BYTES_MAX {
            return Err(format!("ERR an index's definition is limited to {DEFINITION_BYTES_MAX} bytes"));
        }
        let (mut arguments, mut is_json, mut prefixes) = (Arguments(words), false, Vec::new());
        loop {
            match arguments.keyword().ok_or("ERR an index needs a SCHEMA")?.as_str() {
                "SCHEMA" => break,
                "ON" if arguments.accept("JSON") => is_json = true,
                "ON" if arguments.accept("HASH") => is_json = false,
                "ON" => return Err("ERR an index is ON JSON or ON HASH".into()),
                "PREFIX" => prefixes.extend(arguments.list("PREFIX")?.iter().copied().map(Blob::from)),
                // These concern only ranks and stop words, of which there are none.
                "SCORE" => drop(arguments.value("SCORE")?),
                "STOPWORDS" if arguments.accept("0") => {}
                "NOOFFSETS" | "NOHL" | "NOFREQS" | "MAXTEXTFIELDS" => {}
                option => return Err(unsupported(option)),
            }
        }
        prefixes.extend(prefixes.is_empty().then(Blob::default));
        let mut fields = vec![Field::parse(&mut arguments, is_json)?];
        while !arguments.0.is_empty() {
            fields.push(Field::parse(&mut arguments, is_json)?);
        }
        if fields.len() > FIELDS_MAX {
            return Err(format!("ERR an index has at most {FIELDS_MAX} fields"));
        }
        if let Some(name) = fields.iter().map(|field| &field.name).duplicates().next() {
            return Err(format!("ERR Duplicate field in schema - {}", quoted(name)));
        }
        let reader = reader_of(is_json, fields.iter().map(|field| &field.path))?;
        let definition = postcard::to_stdvec(words).expect("words are plain data").into();
        Ok(Self { definition, is_json, prefixes, fields, reader })
    }

    /// Its stored form.
    pub fn definition(&self) -> &Blob {
        &self.definition
    }

    /// Reads that.
    pub fn from_definition(definition: &[u8]) -> Result<Self, String> {
        let words =
            (definition.len() <= 2 * DEFINITION_BYTES_MAX).then(|| postcard::from_bytes::<Vec<&[u8]>>(definition));
        Self::parse(&words.and_then(Result::ok).ok_or("ERR an index's definition is malformed")?)
    }

    /// There is at least one, which may be empty.
    pub fn prefixes(&self) -> &[Blob] {
        &self.prefixes
    }

    /// Whether a key has one of them.
    pub fn covers(&self, key: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Where its keys can lie.
    pub fn positions(&self) -> Positions {
        let of_tag = |tag| Position::of_tag(tag).start().0..=Position::of_tag(tag).end().0;
        self.prefixes.iter().map(|prefix| hash_tag(prefix).map_or(0..=u64::MAX, of_tag)).collect()
    }

    /// The place of the field that queries call so.
    pub(crate) fn find(&self, name: &[u8]) -> Option<usize> {
        self.fields.iter().position(|field| *field.name == *name)
    }
}

/// What reads these paths.
pub(crate) fn reader_of<'a>(is_json: bool, paths: impl IntoIterator<Item = &'a Blob>) -> Result<Fields, String> {
    if is_json {
        Fields::of_document(paths).map_err(|cause| format!("ERR {cause}"))
    } else {
        Ok(Fields::of_hash(paths))
    }
}

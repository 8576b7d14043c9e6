//! Reads the options of `FT.SEARCH` and `FT.AGGREGATE`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::Blob;
use itertools::Itertools;

use super::{Content, Form, Grouping, Pairs, Query, Reducer, SortKey, Source, Stage};
use crate::arguments::{Arguments, quoted, unsupported};
use crate::filter::{Context, Filter, Test};
use crate::place::Circle;
use crate::schema::{FieldType, Schema, reader_of};

/// Every cell that is asked gets all of a query.
const BYTES_MAX: usize = 1 << 20;
/// Of columns, stages and returned fields, each.
const COUNT_MAX: usize = 1024;
const DEFAULT_PAGE: Stage = Stage::Limit { offset: 0, count: 10 };
const KEY_COLUMN: &[u8] = b"__key";

impl Query {
    /// The error is a reply's text.
    pub fn parse(schema: Arc<Schema>, form: Form, words: &[&[u8]]) -> Result<Self, String> {
        if words.iter().map(|word| word.len() + size_of::<Blob>()).sum::<usize>() > BYTES_MAX {
            return Err(format!("ERR a query is limited to {BYTES_MAX} bytes"));
        }
        let mut arguments = Arguments(words);
        let text = arguments.value("the query")?;
        let mut options = Options::new(&schema);
        while let Some(option) = arguments.keyword() {
            options.add(form, &option, &mut arguments)?;
            if options.stages.len().max(options.filters.len()) > COUNT_MAX {
                return Err(too_many());
            }
        }
        let wanted = options.context.parse(text)?;
        let content = options.finish(form)?;
        let Options { context, mut filters, keys, sources, paths, stages, columns, is_held, timeout, .. } = options;
        filters.push(wanted);
        Ok(Self {
            is_held,
            timeout,
            form,
            dialect: context.dialect,
            filter: if filters.len() == 1 { filters.remove(0) } else { Filter::All(filters) },
            keys,
            sources,
            paths: (!paths.is_empty()).then(|| reader_of(schema.is_json, &paths)).transpose()?,
            stages,
            names: columns.into_iter().map(|column| column.name).collect(),
            content,
            schema: schema.clone(),
        })
    }
}

fn too_many() -> String {
    format!("ERR a query has at most {COUNT_MAX} columns, and as many stages")
}

fn without_sign(name: &[u8]) -> &[u8] {
    name.strip_prefix(b"@").unwrap_or(name)
}

#[derive(Clone)]
struct Column {
    name: Blob,
    ignores_case: bool,
}

/// Those that have been read so far.
struct Options<'a> {
    context: Context<'a>,
    filters: Vec<Filter>,
    keys: Option<BTreeSet<Vec<u8>>>,
    sources: Vec<Source>,
    paths: Vec<Blob>,
    stages: Vec<Stage>,
    /// Those after the last stage.
    columns: Vec<Column>,
    is_held: bool,
    timeout: Option<Duration>,
    /// A search's field to sort by, and whether downwards.
    order: Option<(usize, bool)>,
    page: Stage,
    returned: Option<Pairs>,
    /// What `NOCONTENT` or `LOAD *` has said.
    has_content: Option<bool>,
}

impl<'a> Options<'a> {
    fn new(schema: &'a Schema) -> Self {
        let text_fields = schema.fields.iter().positions(|field| field.of_type == FieldType::Text).collect();
        Self {
            context: Context { schema, parameters: BTreeMap::new(), dialect: 1, text_fields },
            filters: Vec::new(),
            keys: None,
            sources: Vec::new(),
            paths: Vec::new(),
            stages: Vec::new(),
            columns: Vec::new(),
            is_held: false,
            timeout: None,
            order: None,
            page: DEFAULT_PAGE,
            returned: None,
            has_content: None,
        }
    }

    fn add(&mut self, form: Form, option: &str, arguments: &mut Arguments<'a>) -> Result<(), String> {
        match (option, form) {
            ("HELD", _) => self.is_held = true,
            // There are no stems or stop words, and an aggregation shows no ranks unless it asks for them.
            ("VERBATIM" | "NOSTOPWORDS" | "WITHCOUNT", _) => {}
            ("SCORER", Form::Aggregate) => drop(arguments.value(option)?),
            ("TIMEOUT", _) => self.timeout = Some(Duration::from_millis(arguments.count(option)? as u64)),
            ("DIALECT", _) => match arguments.count(option)? {
                dialect @ 1..=4 => self.context.dialect = dialect,
                _ => return Err("ERR DIALECT is 1, 2, 3 or 4".into()),
            },
            ("PARAMS", _) => match arguments.list(option)?.as_chunks() {
                (pairs, []) => self.context.parameters.extend(pairs.iter().map(|[name, value]| (*name, *value))),
                _ => return Err("ERR PARAMS takes pairs of a name and a value".into()),
            },
            ("LIMIT", _) => {
                let limit = Stage::Limit { offset: arguments.count(option)?, count: arguments.count(option)? };
                if form == Form::Search { self.page = limit } else { self.stages.push(limit) }
            }
            (_, Form::Search) => self.add_to_search(option, arguments)?,
            ("LOAD", Form::Aggregate) if self.is_grouped() => return Err("ERR LOAD must come before GROUPBY".into()),
            ("LOAD", Form::Aggregate) if arguments.accept("*") => self.has_content = Some(true),
            ("LOAD", Form::Aggregate) => {
                named(arguments.list(option)?)?
                    .into_iter()
                    .try_for_each(|(name, path)| self.load(name, path).map(drop))?;
            }
            ("GROUPBY", Form::Aggregate) => self.group(arguments)?,
            ("SORTBY", Form::Aggregate) => self.sort(arguments)?,
            (_, Form::Aggregate) => return Err(unsupported(option)),
        }
        Ok(())
    }

    fn add_to_search(&mut self, option: &str, arguments: &mut Arguments<'a>) -> Result<(), String> {
        let schema = self.context.schema;
        match option {
            "NOCONTENT" => self.has_content = Some(false),
            "RETURN" => {
                let path_of =
                    |path| schema.find(path).map_or_else(|| Blob::new(path), |at| schema.fields[at].path.clone());
                let named = named(arguments.list(option)?)?.into_iter();
                self.returned = Some(named.map(|(name, path)| (name.into(), path_of(path))).collect());
            }
            "SORTBY" => {
                let field = self.field(arguments.value(option)?, None)?;
                self.order = Some((field, !arguments.accept("ASC") && arguments.accept("DESC")));
            }
            "INKEYS" => self.keys = Some(arguments.list(option)?.iter().map(|key| key.to_vec()).collect()),
            "INFIELDS" => {
                let fields =
                    arguments.list(option)?.iter().unique().map(|name| self.field(name, Some(FieldType::Text)));
                self.context.text_fields = fields.try_collect()?;
            }
            "FILTER" => {
                let field = self.field(arguments.value(option)?, Some(FieldType::Numeric))?;
                let test = Test::between(arguments.value(option)?, arguments.value(option)?);
                self.filters.push(Filter::Test(field, test.ok_or("ERR FILTER takes a field and two numbers")?));
            }
            "GEOFILTER" => {
                let field = self.field(arguments.value(option)?, Some(FieldType::Geo))?;
                let four = std::array::from_fn(|_| arguments.value(option).unwrap_or_default());
                let circle = Circle::parse(four).map_err(|what| format!("ERR GEOFILTER takes {what}"))?;
                self.filters.push(Filter::Test(field, Test::Circle(circle)));
            }
            _ => return Err(unsupported(option)),
        }
        Ok(())
    }

    fn field(&self, name: &[u8], of_type: Option<FieldType>) -> Result<usize, String> {
        let (schema, name) = (self.context.schema, without_sign(name));
        let field =
            schema.find(name).ok_or_else(|| format!("ERR Property `{}` not loaded nor in schema", quoted(name)))?;
        match of_type.filter(|of_type| *of_type != schema.fields[field].of_type) {
            Some(of_type) => Err(format!("ERR the field '{}' is not {}", quoted(name), of_type.name())),
            None => Ok(field),
        }
    }

    fn is_grouped(&self) -> bool {
        self.stages.iter().any(|stage| matches!(stage, Stage::Group(_)))
    }

    /// The column with this name. If there is none, it is added to the keys' rows.
    fn load(&mut self, name: &[u8], path: &[u8]) -> Result<usize, String> {
        if let Some(column) = self.columns.iter().position(|column| *column.name == *name) {
            return Ok(column);
        }
        let schema = self.context.schema;
        let field = schema.find(path).or_else(|| schema.fields.iter().position(|field| *field.path == *path));
        self.sources.push(match field {
            Some(field) => Source::Field(field),
            None if path == KEY_COLUMN => Source::Key,
            None => {
                self.paths.push(path.into());
                Source::Path(self.paths.len() - 1)
            }
        });
        // Redis folds only what it keeps for sorting, and nothing of a document.
        let field = field.filter(|_| !schema.is_json).map(|field| &schema.fields[field]);
        let ignores_case = field.is_some_and(|it| it.is_sortable && !it.is_unfolded && !it.is_case_sensitive);
        self.columns.push(Column { name: name.into(), ignores_case });
        if self.columns.len() > COUNT_MAX { Err(too_many()) } else { Ok(self.columns.len() - 1) }
    }

    /// The column that a stage names. The schema's fields need no `LOAD`.
    fn column(&mut self, name: &[u8]) -> Result<usize, String> {
        let name = without_sign(name);
        match self.columns.iter().position(|column| *column.name == *name) {
            Some(column) => Ok(column),
            None if self.is_grouped() => {
                Err(format!("ERR Property `{}` is not among those of the groups", quoted(name)))
            }
            None if name == KEY_COLUMN => self.load(name, name),
            None => self.field(name, None).and_then(|_| self.load(name, name)),
        }
    }

    fn group(&mut self, arguments: &mut Arguments) -> Result<(), String> {
        let columns: Vec<_> = arguments.list("GROUPBY")?.iter().map(|name| self.column(name)).try_collect()?;
        let mut made = Vec::from_iter(columns.iter().map(|column| self.columns[*column].clone()));
        let mut reducers = Vec::new();
        while arguments.accept("REDUCE") {
            let function = arguments.keyword().ok_or("ERR REDUCE lacks a function")?;
            let operands = arguments.list("REDUCE")?;
            reducers.push(match (&*function, operands) {
                ("COUNT", []) => Reducer::Count,
                ("SUM", [name]) => Reducer::Sum(self.column(name)?),
                ("MIN", [name]) => Reducer::Min(self.column(name)?),
                ("MAX", [name]) => Reducer::Max(self.column(name)?),
                ("AVG", [name]) => Reducer::Average(self.column(name)?),
                _ => {
                    return Err(format!(
                        "ERR REDUCE takes COUNT 0, or SUM, MIN, MAX or AVG with 1 field, not {function}"
                    ));
                }
            });
            let operand = operands.first().map_or(&b""[..], |name| without_sign(name));
            let usual = [b"__generated_alias", function.as_bytes(), operand].concat().to_ascii_lowercase();
            let name = if arguments.accept("AS") { arguments.value("AS")? } else { &usual };
            made.push(Column { name: name.into(), ignores_case: false });
        }
        if made.len() > COUNT_MAX {
            return Err(too_many());
        }
        if let Some(name) = made.iter().map(|column| &column.name).duplicates().next() {
            return Err(format!("ERR Property `{}` specified more than once", quoted(name)));
        }
        self.stages.push(Stage::Group(Grouping { columns, reducers }));
        self.columns = made;
        Ok(())
    }

    fn sort_key(&mut self, name: &[u8], is_descending: bool) -> Result<SortKey, String> {
        let column = self.column(name)?;
        Ok(SortKey { column, is_descending, ignores_case: self.columns[column].ignores_case })
    }

    fn sort(&mut self, arguments: &mut Arguments) -> Result<(), String> {
        let (mut listed, mut order) = (Arguments(arguments.list("SORTBY")?), Vec::new());
        while let Ok(name) = listed.value("SORTBY") {
            order.push(self.sort_key(name, !listed.accept("ASC") && listed.accept("DESC"))?);
        }
        self.stages.push(Stage::Sort(order.into_iter().unique_by(|key| key.column).collect()));
        if arguments.accept("MAX") {
            let count = Some(arguments.count("MAX")?).filter(|count| *count > 0);
            self.stages.extend(count.map(|count| Stage::Limit { offset: 0, count }));
        }
        Ok(())
    }

    /// Adds a search's stages, and says what is shown of each key.
    fn finish(&mut self, form: Form) -> Result<Option<Content>, String> {
        let schema = self.context.schema;
        if form == Form::Aggregate {
            let is_shown = self.has_content == Some(true) && !self.is_grouped();
            return is_shown.then(|| Content::new(schema, Vec::new(), true)).transpose();
        }
        let sorted = self.order.map(|(field, is_descending)| (&schema.fields[field], is_descending));
        if let Some((field, is_descending)) = sorted {
            let key = self.sort_key(&field.name, is_descending)?;
            self.stages.push(Stage::Sort(vec![key]));
        }
        self.stages.push(std::mem::replace(&mut self.page, DEFAULT_PAGE));
        let first = sorted.map(|(field, _)| (field.name.clone(), field.path.clone()));
        match self.returned.take() {
            _ if self.has_content == Some(false) => Ok(None),
            Some(named) if named.is_empty() => Ok(None),
            Some(named) => Content::new(schema, named, false).map(Some),
            None => Content::new(schema, first.into_iter().collect(), true).map(Some),
        }
    }
}

type Named<'a> = (&'a [u8], &'a [u8]);

/// Reads `path [AS name] …`, and gives each name with its path.
fn named<'a>(words: &'a [&'a [u8]]) -> Result<Vec<Named<'a>>, String> {
    let (mut words, mut named) = (Arguments(words), Vec::new());
    while let Ok(path) = words.value("a list").map(without_sign) {
        named.push((if words.accept("AS") { words.value("AS")? } else { path }, path));
    }
    if named.len() > COUNT_MAX { Err(too_many()) } else { Ok(named) }
}

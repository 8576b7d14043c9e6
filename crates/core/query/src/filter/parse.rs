//! Reads a query's text.
//!
//! ```text
//! any    all ('|' all)…
//! all    one…
//! one    '-' one,  '(' any ')',  '*',  word,  '"' words '"',  or '@' field ':' test
//! test   '{' tag ('|' tag)… '}',  '[' low high ']',  '[' longitude latitude radius unit ']',  or one
//! ```
//!
//! A parameter is put in where a tag, a word or a number stands, so its text is never read as syntax.

use std::collections::BTreeMap;

use super::{Filter, Test};
use crate::arguments::quoted;
use crate::place::Circle;
use crate::schema::{FieldType, Schema};
use crate::text::{Pattern, folded, is_in_word, words};

/// Bounds the recursion over a filter.
const DEPTH_MAX: usize = 128;
/// What the conditions of one query may take in memory, and what each counts as beside its text.
const BYTES_MAX: usize = 1 << 20;
const CONDITION_BYTES: usize = 64;

/// The marks that mean something outside brackets and quotes. Others part words, as a space does.
const SIGNS: &str = "@-|()\"*$\\{}[]%~=:";

/// What a query's text is read with.
pub(crate) struct Context<'a> {
    pub schema: &'a Schema,
    pub parameters: BTreeMap<&'a [u8], &'a [u8]>,
    pub dialect: usize,
    /// The fields that words are looked for in, unless the query names some.
    pub text_fields: Vec<usize>,
}

impl Context<'_> {
    /// The error is a reply's text.
    pub fn parse(&self, text: &[u8]) -> Result<Filter, String> {
        let mut parser = Parser { context: self, text, at: 0, depth: 0, bytes: 0 };
        let filter = parser.any(&self.text_fields, false)?;
        if parser.at < text.len() { Err(parser.expected("the end of the query")) } else { Ok(filter) }
    }
}

struct Parser<'a> {
    context: &'a Context<'a>,
    text: &'a [u8],
    at: usize,
    depth: usize,
    bytes: usize,
}

type Parsed<T = Filter> = Result<T, String>;

fn joined(mut parts: Vec<Filter>, join: fn(Vec<Filter>) -> Filter) -> Filter {
    if parts.len() == 1 { parts.remove(0) } else { join(parts) }
}

/// Text beyond ASCII is cut into words later.
fn is_word_byte(byte: u8) -> bool {
    !byte.is_ascii() || is_in_word(byte.into())
}

impl<'a> Parser<'a> {
    /// Clients tell a bad query from other errors by the first words.
    fn complaint(&self, start: &str, rest: &str) -> String {
        let near = if self.at < self.text.len() { &self.text[self.at..] } else { b"the end" };
        format!("{start} at offset {} near {}{rest}", self.at, quoted(&near[..near.len().min(24)]))
    }

    fn expected(&self, what: &str) -> String {
        self.complaint("Syntax error", &format!(": expected {what}"))
    }

    fn expected_at(&mut self, at: usize, what: &str) -> String {
        self.at = at;
        self.expected(what)
    }

    fn peek(&self) -> Option<u8> {
        self.text.get(self.at).copied()
    }

    fn accept(&mut self, sign: &str) -> bool {
        let is_there = self.text[self.at..].starts_with(sign.as_bytes());
        self.at += if is_there { sign.len() } else { 0 };
        is_there
    }

    fn expect(&mut self, sign: &str) -> Parsed<()> {
        self.skip_spaces();
        if self.accept(sign) { Ok(()) } else { Err(self.expected(&format!("'{sign}'"))) }
    }

    fn skip_spaces(&mut self) {
        self.at = self.text.len() - self.text[self.at..].trim_ascii_start().len();
    }

    /// Goes on to the next byte that means something, and returns that.
    fn next_sign(&mut self) -> Option<u8> {
        loop {
            let byte = self.peek()?;
            if is_word_byte(byte) || SIGNS.contains(char::from(byte)) {
                return Some(byte);
            }
            self.at += 1;
        }
    }

    /// The bytes up to the first that is neither wanted nor behind a backslash.
    fn take_while(&mut self, is_wanted: impl Fn(u8) -> bool) -> Parsed<Vec<u8>> {
        let mut taken = Vec::new();
        while self.accept("\\") || self.peek().is_some_and(&is_wanted) {
            taken.push(self.peek().ok_or_else(|| self.expected("a character after the backslash"))?);
            self.at += 1;
        }
        Ok(taken)
    }

    /// The same, or the value of a parameter.
    fn value(&mut self, is_wanted: impl Fn(u8) -> bool) -> Parsed<Vec<u8>> {
        let start = self.at;
        if !self.accept("$") {
            return self.take_while(is_wanted).and_then(|taken| self.count(taken.len()).map(|()| taken));
        }
        let Some(value) = self.context.parameters.get(&*self.take_while(is_word_byte)?) else {
            self.at = start;
            return Err(self.complaint("No such parameter", ""));
        };
        self.count(value.len()).map(|()| value.to_vec())
    }

    fn count(&mut self, bytes: usize) -> Parsed<()> {
        self.bytes += CONDITION_BYTES + bytes;
        if self.bytes > BYTES_MAX { Err(self.complaint("ERR the query has too many conditions", "")) } else { Ok(()) }
    }

    /// With `has_only_words` it ends before anything else.
    fn any(&mut self, fields: &[usize], has_only_words: bool) -> Parsed {
        let mut parts = vec![self.all(fields, has_only_words)?];
        loop {
            let bar = self.at;
            if !(self.accept("|") && (!has_only_words || self.is_at_word())) {
                self.at = bar;
                return Ok(joined(parts, Filter::Any));
            }
            parts.push(self.all(fields, has_only_words)?);
        }
    }

    fn all(&mut self, fields: &[usize], has_only_words: bool) -> Parsed {
        let mut parts = vec![self.one(fields)?];
        while !matches!(self.next_sign(), None | Some(b'|' | b')')) && (!has_only_words || self.is_at_word()) {
            parts.push(self.one(fields)?);
        }
        Ok(joined(parts, Filter::All))
    }

    fn is_at_word(&mut self) -> bool {
        self.next_sign().is_some_and(|byte| is_word_byte(byte) || b"\"\\$*".contains(&byte))
    }

    fn one(&mut self, fields: &[usize]) -> Parsed {
        self.count(0)?;
        self.depth += 1;
        let sign = self.next_sign();
        let filter = match sign {
            _ if self.depth > DEPTH_MAX => Err(self.expected("fewer brackets inside each other")),
            _ if self.accept("-") => Ok(Filter::Not(self.one(fields)?.into())),
            _ if self.accept("(") => self.any(fields, false).and_then(|inner| self.expect(")").map(|()| inner)),
            _ if self.accept("@") => self.of_fields(),
            _ if self.accept("\"") => self.phrase(fields),
            Some(b'%') => Err(self.complaint("ERR fuzzy matches are not supported,", "")),
            Some(b'~' | b'=') => Err(self.complaint("ERR ranks, attributes and vectors are not supported,", "")),
            _ => self.word(fields),
        };
        self.depth -= 1;
        filter
    }

    fn phrase(&mut self, fields: &[usize]) -> Parsed {
        let text = self.take_while(|byte| byte != b'"')?;
        self.expect("\"")?;
        self.words_in(fields, &Pattern { text, ..Pattern::default() })
    }

    fn word(&mut self, fields: &[usize]) -> Parsed {
        let (start, is_open_before) = (self.at, self.accept("*"));
        let (text_start, text) = (self.at, self.value(is_word_byte)?);
        if self.at == text_start {
            return match (is_open_before, std::ptr::eq(fields, &*self.context.text_fields)) {
                (true, true) => Ok(Filter::All(Vec::new())),
                (true, false) => Err(self.expected("a word beside '*', since a field is named")),
                (false, _) => Err(self.expected("a word, '@' or '('")),
            };
        }
        if text == b"w" && self.peek() == Some(b'\'') {
            return Err(self.expected_at(start, "'*' at the ends of a word only, and no w'pattern'"));
        }
        let is_open_after = self.accept("*");
        if is_open_after && self.peek().is_some_and(is_word_byte) {
            return Err(self.expected_at(start, "'*' at the ends of a word only"));
        }
        self.words_in(fields, &Pattern { text, is_open_before, is_open_after })
    }

    /// Wants the words of a text, one after the other, in any of these fields.
    fn words_in(&mut self, fields: &[usize], whole: &Pattern) -> Parsed {
        self.count(fields.len().max(1) * (whole.text.len() + words(&whole.text).count() * CONDITION_BYTES))?;
        let exact = |word| Pattern { text: folded(word).into(), ..Pattern::default() };
        let mut patterns = Vec::from_iter(words(&whole.text).map(exact));
        patterns.first_mut().into_iter().for_each(|first| first.is_open_before = whole.is_open_before);
        patterns.last_mut().into_iter().for_each(|last| last.is_open_after = whole.is_open_after);
        let test = match patterns.len() {
            0 => return Ok(Filter::Any(Vec::new())),
            1 => Test::Word(patterns.remove(0)),
            _ => Test::Phrase(patterns),
        };
        Ok(joined(fields.iter().map(|field| Filter::Test(*field, test.clone())).collect(), Filter::Any))
    }

    fn field(&mut self) -> Parsed<usize> {
        let start = self.at;
        let name = self.take_while(|byte| is_word_byte(byte) || b".$".contains(&byte))?;
        self.context.schema.find(&name).ok_or_else(|| {
            self.at = start;
            if name.is_empty() { self.expected("a field's name") } else { self.complaint("Unknown field", "") }
        })
    }

    /// What follows an `@`.
    fn of_fields(&mut self) -> Parsed {
        let (start, mut fields) = (self.at, vec![self.field()?]);
        while self.accept("|") {
            self.count(0)?;
            fields.push(self.field()?);
        }
        let schema = self.context.schema;
        let of_type = |field: &usize| schema.fields[*field].of_type;
        if fields.len() > 1 && fields.iter().any(|field| of_type(field) != FieldType::Text) {
            return Err(self.expected_at(start, "only TEXT fields in a list of fields"));
        }
        self.skip_spaces();
        if of_type(&fields[0]) == FieldType::Numeric && self.peek() != Some(b':') {
            return self.comparison(fields[0]);
        }
        self.expect(":")?;
        self.skip_spaces();
        let test = match (of_type(&fields[0]), self.peek()) {
            (FieldType::Text, Some(b'{' | b'[')) => return Err(self.expected("words, since the field is TEXT")),
            (FieldType::Text, Some(b'(' | b'-')) => return self.one(&fields),
            // In the first dialect, a field's name holds for all the words that follow it. redis-om puts those in single quotes.
            (FieldType::Text, next) if self.context.dialect == 1 || next == Some(b'\'') => {
                return self.any(&fields, true);
            }
            (FieldType::Text, _) => return self.one(&fields),
            (FieldType::Tag, Some(b'{')) => self.tags(fields[0])?,
            (FieldType::Tag, _) => return Err(self.expected("'{', since the field is a TAG")),
            (FieldType::Numeric, Some(b'[')) => self.range()?,
            (FieldType::Geo, Some(b'[')) => self.circle()?,
            (of_type, _) => return Err(self.expected(&format!("'[', since the field is {}", of_type.name()))),
        };
        Ok(Filter::Test(fields[0], test))
    }

    fn tags(&mut self, field: usize) -> Parsed<Test> {
        let mut patterns = Vec::new();
        while self.accept(if patterns.is_empty() { "{" } else { "|" }) {
            self.skip_spaces();
            let mut pattern = self.tag()?;
            pattern.text = self.context.schema.fields[field].normal(&pattern.text).into();
            patterns.push(pattern);
            self.skip_spaces();
        }
        self.expect("}").map(|()| Test::Tags(patterns))
    }

    fn tag(&mut self) -> Parsed<Pattern> {
        if self.text[self.at..].starts_with(b"w'") {
            return Err(self.expected("'*' at the ends of a tag only, and no w'pattern'"));
        }
        let is_open_before = self.accept("*");
        let start = self.at;
        let text = match self.accept("\"") {
            true => self.take_while(|byte| byte != b'"').and_then(|text| self.expect("\"").map(|()| text))?,
            false => self.value(|byte| !b"|{}*".contains(&byte))?,
        };
        if self.at == start {
            return Err(self.expected("a tag"));
        }
        self.count(self.at - start)?;
        let is_open_after = self.accept("*");
        let text = if is_open_before { &text } else { text.trim_ascii_start() };
        let text = if is_open_after { text } else { text.trim_ascii_end() };
        Ok(Pattern { text: text.into(), is_open_before, is_open_after })
    }

    /// A number or a unit, with any `(` before it.
    fn operand(&mut self) -> Parsed<Vec<u8>> {
        self.skip_spaces();
        let mut operand = if self.accept("(") { b"(".to_vec() } else { Vec::new() };
        self.skip_spaces();
        operand.extend(self.value(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte))?);
        Ok(operand)
    }

    /// Those between square brackets, and where they start.
    fn operands(&mut self) -> Parsed<(usize, Vec<Vec<u8>>)> {
        self.expect("[")?;
        let (start, mut operands) = (self.at, Vec::new());
        while let Some(operand) = Some(self.operand()?).filter(|operand| !operand.is_empty()) {
            operands.push(operand);
            self.accept(",");
        }
        self.expect("]").map(|()| (start, operands))
    }

    fn range(&mut self) -> Parsed<Test> {
        let (start, operands) = self.operands()?;
        let test = match &operands[..] {
            [low, high] => Test::between(low, high),
            [only] if self.context.dialect > 1 && !only.starts_with(b"(") => Test::between(only, only),
            _ => None,
        };
        test.ok_or_else(|| self.expected_at(start, "two numbers"))
    }

    fn circle(&mut self) -> Parsed<Test> {
        let (start, operands) = self.operands()?;
        let four = operands.as_array().ok_or("a longitude, a latitude, a radius and its unit");
        let circle = four.and_then(|four: &[Vec<u8>; 4]| Circle::parse(four.each_ref().map(Vec::as_slice)));
        circle.map(Test::Circle).map_err(|what| self.expected_at(start, what))
    }

    fn comparison(&mut self, field: usize) -> Parsed {
        let sign = ["==", "!=", ">=", "<=", ">", "<"].into_iter().find(|sign| self.accept(sign));
        let (sign, start) = (sign.ok_or_else(|| self.expected("':'"))?, self.at);
        let number = [if sign.len() == 1 { &b"("[..] } else { b"" }, &self.operand()?].concat();
        let test = match sign {
            ">" | ">=" => Test::between(&number, b"inf"),
            "<" | "<=" => Test::between(b"-inf", &number),
            _ => Test::between(&number, &number),
        };
        let filter = Filter::Test(field, test.ok_or_else(|| self.expected_at(start, "a number"))?);
        Ok(if sign == "!=" { Filter::Not(filter.into()) } else { filter })
    }
}

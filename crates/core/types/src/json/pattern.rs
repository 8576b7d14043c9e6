//! The regular expressions of filters. A few bytes of one can take megabytes to compile, and long to match.

use regex::{Regex, RegexBuilder};
use regex_syntax::hir::{Hir, HirKind};

use super::meter::{Meter, TOO_BROAD};
use crate::failure::Outcome;

/// The longest source. Reading one takes up to some thousand times its length.
pub const SOURCE_BYTES_MAX: usize = 4 << 10;
/// The size of a compiled pattern cannot be asked for, so it is tried at each of these.
const SIZES: [usize; 3] = [32 << 10, 512 << 10, 10 << 20];
const COMPILED_BYTES_PER_VISIT: usize = 32;
/// A step of a match can take as long as a pass over this many bytes.
const BYTES_PER_STEP: usize = 4;

#[derive(Debug)]
pub struct Pattern {
    regex: Regex,
    /// How many places in it a match may be trying at once.
    width: usize,
}

impl Pattern {
    /// `None` if it is not valid. `make_room` is told each size before it is tried.
    pub fn compile(source: &str, meter: &Meter, make_room: impl Fn(usize) -> Outcome<()>) -> Outcome<Option<Self>> {
        if source.len() > SOURCE_BYTES_MAX {
            return Err(TOO_BROAD);
        }
        meter.visit(source.len() * COMPILED_BYTES_PER_VISIT)?;
        let Ok(syntax) = regex_syntax::parse(source) else { return Ok(None) };
        for bytes in SIZES {
            meter.visit(bytes / COMPILED_BYTES_PER_VISIT)?;
            make_room(bytes)?;
            if let Ok(regex) = RegexBuilder::new(source).size_limit(bytes).dfa_size_limit(bytes).build() {
                return Ok(Some(Self { regex, width: width(&syntax) }));
            }
        }
        Err(TOO_BROAD)
    }

    /// The most that a match can cost, in bytes passed over.
    pub fn cost(&self, text: &str) -> usize {
        (text.len() * BYTES_PER_STEP).saturating_mul(self.width)
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.regex.is_match(text)
    }
}

fn width(syntax: &Hir) -> usize {
    let inner = syntax.kind().subs().iter().map(width).fold(0, usize::saturating_add);
    match syntax.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Repetition(repeat) => inner.saturating_mul(repeat.max.unwrap_or(repeat.min).max(1) as usize),
        _ => inner.max(1),
    }
}

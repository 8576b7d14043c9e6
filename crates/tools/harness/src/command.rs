//! A request, held as its bytes on the wire.

use std::fmt;

use cellmesh_resp::{parse_reply, write_array_header, write_bulk};

use crate::render;

/// Builds a [`Command`] from arguments that implement `Display`, such as `command!["INCRBY", key, 3]`.
#[macro_export]
macro_rules! command {
    ($($argument:expr),+ $(,)?) => {
        $crate::Command::default()$(.with($argument.to_string()))+
    };
}

/// One request. A `&str` converts into one by splitting at spaces.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Command {
    argument_count: usize,
    arguments: Vec<u8>,
}

impl Command {
    /// Adds one argument.
    #[must_use]
    pub fn with(mut self, argument: impl AsRef<[u8]>) -> Self {
        self.argument_count += 1;
        write_bulk(argument.as_ref(), &mut self.arguments);
        self
    }

    /// Adds all the arguments of `other`, for commands that wrap a command.
    #[must_use]
    pub fn followed_by(mut self, other: &Self) -> Self {
        self.argument_count += other.argument_count;
        self.arguments.extend_from_slice(&other.arguments);
        self
    }

    /// The size of the arguments on the wire.
    pub fn size_bytes(&self) -> usize {
        self.arguments.len()
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        write_array_header(self.argument_count, out);
        out.extend_from_slice(&self.arguments);
    }
}

impl From<&str> for Command {
    fn from(line: &str) -> Self {
        line.split_whitespace().fold(Self::default(), Self::with)
    }
}

impl From<String> for Command {
    fn from(line: String) -> Self {
        line.as_str().into()
    }
}

impl From<&Self> for Command {
    fn from(command: &Self) -> Self {
        command.clone()
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        // A request has the form of an array reply.
        let (arguments, _) = parse_reply(&bytes).ok().flatten().ok_or(fmt::Error)?;
        write!(formatter, "{:.200}", render(&arguments))
    }
}

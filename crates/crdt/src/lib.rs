//! Ring positions, dots, knowledge, frames and the one merge rule.

//! Queries by field, in the language of Redis' query engine. It knows nothing of other cells.
//!
//! | type | what it is |
//! | --- | --- |
//! | [`Schema`] | An index's definition. It tells the replica what to keep of each key. |
//! | [`Query`] | One `FT.SEARCH` or `FT.AGGREGATE`. |
//! | [`Step`] | A bounded part of a query's work at one replica. |
//! | [`Table`] | What some steps have found. Tables of different positions join in any order. |
//!
//! An index only saves time. A key is judged by one function, whether its values come from the index or from a read.

mod arguments;
mod filter;
mod indexer;
mod limits;
mod place;
mod plan;
mod query;
mod record;
mod reply;
mod schema;
mod step;
mod sum;
mod table;
mod term;
mod text;
mod value;

pub use indexer::indexer;
pub use limits::Limits;
pub use query::{Form, Query};
pub use schema::Schema;
pub use step::{Pace, Positions, Site, Step, Stop};
pub use table::{Row, Table};

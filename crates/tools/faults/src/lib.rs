//! The fault suite: breaks real cells under load, records what clients send and get back, and checks the record.
//!
//! A run is a series of rounds. In each, sessions at every cell read and write while faults come and go. Then all is
//! healed, writes stop, and every replica must come to the merge of the saved writes.
//!
//! Every write adds an *element* that no other write adds, so each read says exactly which writes it has seen. The
//! checker needs nothing else, and knows nothing of how cells merge.

mod checker;
mod copies;
mod followers;
mod history;
mod keys;
mod listings;
mod nemesis;
mod options;
mod parcel;
mod queries;
mod queues;
mod report;
mod rounds;
mod session;
mod settle;
mod stock;
mod subscribers;
mod workload;

pub use options::Options;
pub use report::Report;
pub use rounds::run;

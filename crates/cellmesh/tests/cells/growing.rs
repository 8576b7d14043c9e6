//! A cluster that began with one depot, whose settings and old backups name none of the later ones.

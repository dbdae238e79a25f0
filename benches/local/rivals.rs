//! What an application could use instead, in its own process and on the same disk.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use rille_client::NewRecord;
use rusqlite::{Connection, params};

pub enum Rival {
    /// Appends the payloads and nothing else.
    Bare(File),
    /// One table, whose row number is a record's identity, and the least that SQLite can do.
    Sqlite(Connection),
}

impl Rival {
    pub fn both(directory: &Path) -> [Self; 2] {
        let database = Connection::open(directory.join("rival.sqlite")).unwrap();
        let setup = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
                     CREATE TABLE records (seq INTEGER PRIMARY KEY, type TEXT, key TEXT, payload BLOB)";
        database.execute_batch(setup).unwrap();
        [Self::Bare(File::create(directory.join("rival.bare")).unwrap()), Self::Sqlite(database)]
    }

    /// Returns once the records are fsynced.
    pub fn save(&mut self, records: &[NewRecord]) {
        match self {
            Self::Bare(file) => {
                let payloads: Vec<&[u8]> = records.iter().map(|record| &*record.payload).collect();
                file.write_all(&payloads.concat()).and_then(|()| file.sync_data()).unwrap();
            }
            Self::Sqlite(database) => {
                let transaction = database.transaction().unwrap();
                let mut insert =
                    transaction.prepare_cached("INSERT INTO records VALUES (NULL, ?, ?, ?)").unwrap();
                for NewRecord { kind, key, payload } in records {
                    insert.execute(params![kind, key, &**payload]).unwrap();
                }
                drop(insert);
                transaction.commit().unwrap();
            }
        }
    }
}

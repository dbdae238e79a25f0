# Where the time goes

The question for a quiet host of 32 cores: with 150 teams, do nodes compute, wait for a core or wait for the disk, and which of those makes records late? Where does it break with 200?

# Serial

module mix

go 1.26
